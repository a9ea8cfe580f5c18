package hushcount.server.node;

import hushcount.server.admin.Impairment;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Status;
import hushcount.server.http.NodeHealth;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.view.NodeMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's own findings, for when the controller cannot give the cluster's. */
record SelfCheck(Services services, PeerNetwork peers) implements NodeHealth {
    @Override
    public boolean isReady() {
        return services.ready.getAsBoolean();
    }

    @Override
    public CompletableFuture<Set<Impairment>> impairmentsToDeclare() {
        return services.soundness.impairmentsToDeclare();
    }

    @Override
    public boolean hasStoppedLedger() {
        return services.ledger.hasStoppedCopy();
    }

    @Override
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        NodeMemory memory = services.ledger.memory();
        if (memory.nearlyFull()) {
            warnings.add(memory.full() ? "memory_full" : "memory_nearly_full");
        }
        if (!services.disk.hasRoom()) {
            warnings.add("disk_nearly_full");
        }
        if (services.clockOffset().warning().isPresent()) {
            warnings.add("clock_wrong");
        }
        return warnings;
    }

    @Override
    public List<String> problems() {
        List<String> problems = new ArrayList<>();
        peers.incompatibleCallers().forEach(caller -> problems.add(Status.refusalOf(caller)));
        if (!services.disk.hasRoom()) {
            problems.add("its disk is full, with " + (services.disk.freeBytes() >> 20) + " MiB free; grow it");
        }
        services.ledger.memory().warning().ifPresent(problems::add);
        services.clockOffset().warning().ifPresent(problems::add);
        services.controller.trouble().ifPresent(trouble -> problems.add("controller: " + trouble));
        for (LedgerCopy copy : services.ledger.report()) {
            if (copy.trouble() != null) {
                problems.add("ledger " + copy.shard() + ": " + copy.trouble().text());
            }
        }
        return problems;
    }

    @Override
    public boolean strainsForVerdicts() {
        return !services.ledger.isAtEase();
    }

    @Override
    public List<String> controllerMembers() {
        return services.rosters.controllerMembers();
    }

    @Override
    public List<Token> lastKnownTokens() {
        return services.tokens.get();
    }
}
