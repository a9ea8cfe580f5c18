package hushcount.simulation;

import java.util.List;
import java.util.Map;

/**
 * What a run came to.
 *
 * @param trace a hash of the time of every step and of the bytes of every message
 * @param violations the first evidence against each promise that was broken
 * @param maxLagSeconds from a minute's end until a node could serve it; 0 on a test clock
 * @param messagesPerNodeSecond sent and received by the busiest server
 * @param peersPerNode the most other machines that one server exchanged messages with
 * @param hasSplit whether a ledger shard was split
 * @param mostSalts how many one day has had at most
 * @param readings minute by minute, if the scenario has a fleet
 */
public record Outcome(
        long trace,
        Map<Promise, String> violations,
        long steps,
        double simulatedSeconds,
        long countedEvents,
        int releases,
        int checkedValues,
        double maxLagSeconds,
        double messagesPerNodeSecond,
        int peersPerNode,
        boolean hasSplit,
        int mostSalts,
        List<Meter.Reading> readings) {}
