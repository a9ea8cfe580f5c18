package hushcount.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import tools.jackson.databind.JsonNode;

/** How each partition of an export's topic ended at one moment. They differ if Kafka has lost the end of some. */
final class TopicTail {
    /** A row's key is a JSON object, and so never this. */
    static final byte[] MARKER_KEY = "release".getBytes(UTF_8);

    /** A marker's header: how many partitions got it. Without it, an emptied one can look like one that was added since. */
    static final String WIDTH_HEADER = "hushcount-partitions";

    /**
     * A marker's header: for each partition, the offset that it has reached at least with this release. Retention deletes a
     * partition's markers but keeps its end, so a shorter one has lost records.
     */
    static final String ENDS_HEADER = "hushcount-ends";

    private static final Duration POLL = Duration.ofMillis(200);

    private record Marker(
            long offset, Instant release, long rows, long partitionRows, int width, List<Long> leastEnds) {}

    private final Map<Integer, Marker> markers = new HashMap<>();
    /** Kafka has deleted their markers. */
    private final Set<Integer> expired = new HashSet<>();

    /** Another producer is at work there, or Kafka has lost a commit or an abort, whose records our next commit would expose. */
    private final Set<Integer> open = new HashSet<>();

    /** By partition, the offset of the last committed row that was read. Its release's marker must follow it. */
    private final Map<Integer, Long> lastRows = new HashMap<>();

    private final Map<Integer, Long> ends = new HashMap<>();
    private final int partitionCount;
    /** The partitions are read in turn, so a write in between makes some look behind. */
    private final boolean changedMeanwhile;

    /** The export's own transactions must be settled. */
    TopicTail(
            Consumer<byte[], byte[]> consumer,
            List<TopicPartition> partitions,
            Supplier<Map<TopicPartition, Long>> uncommittedEnds) {
        partitionCount = partitions.size();
        Map<TopicPartition, Long> written = uncommittedEnds.get();
        Map<TopicPartition, Long> firsts = consumer.beginningOffsets(partitions);
        consumer.endOffsets(partitions).forEach((partition, end) -> {
            long first = firsts.getOrDefault(partition, 0L);
            ends.put(partition.partition(), end);
            if (end < written.getOrDefault(partition, 0L)) {
                open.add(partition.partition());
            }
            Optional<Marker> last = findLastMarker(consumer, partition, first, end);
            last.ifPresent(marker -> markers.put(partition.partition(), marker));
            if (last.isEmpty() && first > 0) {
                expired.add(partition.partition());
            }
        });
        changedMeanwhile = !written.equals(uncommittedEnds.get());
    }

    /** Aborted rows may follow the marker, so it reads ever longer tails. It notes the committed ones on its way. */
    private Optional<Marker> findLastMarker(
            Consumer<byte[], byte[]> consumer, TopicPartition partition, long first, long last) {
        consumer.assign(List.of(partition));
        Optional<Marker> found = Optional.empty();
        for (long end = last, span = 16; end > first && found.isEmpty(); end -= span, span *= 8) {
            consumer.seek(partition, Math.max(first, end - span));
            while (consumer.position(partition) < end) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                    if (Arrays.equals(record.key(), MARKER_KEY)) {
                        JsonNode json = Json.MAPPER.readTree(record.value());
                        Header width = record.headers().lastHeader(WIDTH_HEADER);
                        found = Optional.of(new Marker(
                                record.offset(),
                                Instant.parse(json.required("release").asString()),
                                json.path("rows").asLong(0),
                                json.path("partition_rows").asLong(0),
                                width == null ? 0 : Integer.parseInt(new String(width.value(), UTF_8)),
                                leastEnds(record)));
                    } else if (record.offset() < last && RowRecords.isRow(record)) {
                        lastRows.merge(partition.partition(), record.offset(), Math::max);
                    }
                }
            }
        }
        return found;
    }

    private static List<Long> leastEnds(ConsumerRecord<byte[], byte[]> marker) {
        Header header = marker.headers().lastHeader(ENDS_HEADER);
        return header == null
                ? List.of()
                : Arrays.stream(new String(header.value(), UTF_8).split(","))
                        .map(Long::valueOf)
                        .toList();
    }

    /** By partition, the offset after all that is settled. */
    Map<Integer, Long> ends() {
        return ends;
    }

    boolean hasEveryMarkerExpired() {
        return markers.isEmpty() && !expired.isEmpty();
    }

    /** The last that any partition has. */
    Optional<Instant> lastRelease() {
        return markers.values().stream().map(Marker::release).max(Comparator.naturalOrder());
    }

    /** Why nothing may be written. It speaks of a loss as certain only where no other producer can be the cause. */
    Optional<String> refusal(String topic) {
        int width = width();
        Instant newest = lastRelease().orElse(Instant.MIN);
        List<String> faults = new ArrayList<>();
        boolean isLost = false;
        for (int partition = 0; partition < partitionCount; partition++) {
            Marker last = markers.get(partition);
            boolean isBehind = last != null
                    ? last.release.isBefore(newest)
                    : expired.contains(partition) ? endsTooSoon(partition) : partition < width;
            // Kafka finishes a commit after a crash even if the partition has lost some of its records.
            boolean isTorn = lastRows.getOrDefault(partition, -1L) > (last == null ? -1 : last.offset);
            isLost |= (isBehind || isTorn) && !open.contains(partition);
            if (isBehind || isTorn || open.contains(partition)) {
                faults.add("partition %d %s%s%s"
                        .formatted(
                                partition,
                                last == null ? "has no release" : "ends at " + last.release,
                                isTorn ? " and has committed rows that lack their marker" : "",
                                open.contains(partition) ? " and has an unfinished transaction" : ""));
            }
        }
        if (faults.isEmpty()) {
            return Optional.empty();
        }
        if (changedMeanwhile) {
            return Optional.of("another producer wrote to " + topic
                    + " while this export read its end. Run one export for each topic.");
        }
        String where = topic + ": " + String.join("; ", faults);
        String cause = isLost
                ? "Kafka has lost the end of " + where + "."
                : "a transaction is open in " + where + ". If it is another producer's, or a former transactional.id's,"
                        + " stop that producer and run this again after its transaction.timeout.ms (10 minutes for an export)."
                        + " If it is still open then, Kafka has lost its commit or abort.";
        return Optional.of(cause
                + " Going on could skip or repeat rows. Export to a new topic%s, with --from the first minute that is missing."
                        .formatted(isLost ? "" : " in that case"));
    }

    private boolean endsTooSoon(int partition) {
        return markers.values().stream()
                .map(Marker::leastEnds)
                .anyMatch(least -> partition < least.size() && ends.getOrDefault(partition, 0L) < least.get(partition));
    }

    /** The markers of 2.0.0 do not say how many partitions got one, so an emptied one looks like one that was added since. */
    boolean mayHaveEmptiedPartition() {
        return !markers.isEmpty()
                && markers.values().stream().allMatch(marker -> marker.width == 0)
                && markers.size() + expired.size() < partitionCount;
    }

    /** How many partitions the last release went to. Where no marker says, only missing rows tell of a lost one. */
    private int width() {
        int stated = markers.values().stream().mapToInt(Marker::width).max().orElse(0);
        if (stated > 0) {
            return stated;
        }
        long found = markers.values().stream().mapToLong(Marker::partitionRows).sum();
        if (expired.isEmpty() && markers.values().stream().anyMatch(marker -> marker.rows > found)) {
            return partitionCount;
        }
        return 1 + markers.keySet().stream().reduce(-1, Math::max);
    }
}
