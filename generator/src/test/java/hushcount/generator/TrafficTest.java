package hushcount.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final long MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z").toEpochMilli();
    private static final Model MODEL = new Model(Shape.REALISTIC.withListeners(20_000), 7);
    private static final Pace SHORT_RUN = Pace.steady(2000, Duration.ofSeconds(50));

    private final Event event = new Event();

    @Test
    void aDayOfTrafficHasTheStatisticsOfTheListenersDays() {
        Pace day = Pace.natural(MODEL, MIDNIGHT, Duration.ofDays(1));
        Census streamed = Census.ofTraffic(new Traffic(MODEL, day, Quirks.NONE, MIDNIGHT));
        Census listed = Census.ofListenerDays(MODEL);

        assertThat(day.events()).isCloseTo(1_000_000, withinPercentage(0.1));
        assertThat(streamed.repeatShare()).isCloseTo(listed.repeatShare(), within(0.02));
        assertThat(streamed.shareOfTopTracks(200)).isCloseTo(listed.shareOfTopTracks(200), within(0.01));
        assertThat(streamed.eventsByRegionAndHour[0][23]).isGreaterThan(4 * streamed.eventsByRegionAndHour[0][10]);
        Arrays.sort(streamed.eventsByListener);
        Arrays.sort(listed.eventsByListener);
        for (int rank : new int[] {10_000, 18_000, 19_800}) {
            assertThat(streamed.eventsByListener[rank]).isCloseTo(listed.eventsByListener[rank], withinPercentage(15));
        }
        for (Hit hit : MODEL.hits()) {
            assertThat(streamed.firstMinuteByTrack.getOrDefault(hit.track(), 1440))
                    .isGreaterThan(hit.startMinute());
        }
    }

    @Test
    void theCountedShapeGivesEachListenerOneShortSessionWithoutRepeats() {
        Model model = new Model(Shape.COUNTED.withListeners(100_000), 1);
        Census census = Census.ofTraffic(new Traffic(model, SHORT_RUN, Quirks.NONE, MIDNIGHT));
        assertThat(Arrays.stream(census.eventsByListener).max()).hasValue(32);
        assertThat(census.repeatShare()).isZero();
    }

    @Test
    void aListenersEventsLeaveThroughManyProducers() {
        Traffic traffic = new Traffic(MODEL, SHORT_RUN, Quirks.NONE, MIDNIGHT);
        Map<Integer, Long> lastProducer = new HashMap<>();
        int sameProducer = 0;
        for (long index = 0; index < SHORT_RUN.events(); index++) {
            traffic.read(index, event);
            sameProducer += Long.valueOf(index % 200).equals(lastProducer.put(event.listener(), index % 200)) ? 1 : 0;
        }
        assertThat(lastProducer.size()).isLessThan(10_000);
        assertThat(sameProducer).isLessThan(500);
    }

    @Test
    void quirksTakeTheirShares() {
        Quirks quirks = new Quirks(0.1, Duration.ofMinutes(30), 0.05, 1 / 3.0);
        Traffic traffic = new Traffic(MODEL, SHORT_RUN, quirks, MIDNIGHT);
        EventLines lines = new EventLines(MODEL, EventLines.Format.CSV);
        Map<Long, String> firstLines = new HashMap<>();
        int late = 0;
        int hot = 0;
        for (long index = 0; index < SHORT_RUN.events(); index++) {
            traffic.read(index, event);
            String line = new String(lines.line(event), US_ASCII);
            assertThat(firstLines.computeIfAbsent(event.id(), _ -> line)).isEqualTo(line);
            long delay = MIDNIGHT + SHORT_RUN.dueNanos(index) / 1_000_000 - event.timeMillis();
            assertThat(delay).isBetween(0L, Duration.ofMinutes(31).toMillis());
            late += delay >= 60_000 ? 1 : 0;
            hot += event.track() == traffic.hotTrack() && event.region() == 0 ? 1 : 0;
        }
        assertThat(late).isCloseTo(10_000, withinPercentage(5));
        assertThat(hot).isCloseTo(33_333, withinPercentage(3));
        assertThat(100_000 - firstLines.size()).isCloseTo(5000, withinPercentage(6));
    }

    @Test
    void linesSpellTheNumbersWithRealisticIds() {
        Traffic traffic = new Traffic(MODEL, SHORT_RUN, Quirks.USUAL, MIDNIGHT);
        EventLines lines = new EventLines(MODEL, EventLines.Format.CSV);
        EventText text = new EventText(MODEL);
        Map<Integer, String> users = new HashMap<>();
        Map<Integer, String> tracks = new HashMap<>();
        for (long index = 0; index < 20_000; index++) {
            traffic.read(index, event);
            String[] fields = new String(lines.line(event), US_ASCII).strip().split(",", -1);
            assertThat(UUID.fromString(fields[0]).version()).isEqualTo(4);
            assertThat(UUID.fromString(fields[1])).hasToString(users.computeIfAbsent(event.listener(), _ -> fields[1]));
            assertThat(fields[2]).matches("[0-9A-Za-z]{22}").isEqualTo(text.trackId(event.track()));
            tracks.put(event.track(), fields[2]);
            assertThat(fields[3]).isEqualTo(Regions.code(event.region()));
            assertThat(fields[4]).isEqualTo(event.type().text());
            assertThat(Instant.parse(fields[5]).toEpochMilli()).isEqualTo(event.timeMillis());
        }
        assertThat(Set.copyOf(users.values())).hasSameSizeAs(users.keySet());
        assertThat(Set.copyOf(tracks.values())).hasSameSizeAs(tracks.keySet());
    }

    @Test
    void regionsHaveDistinctCodes() {
        Set<String> codes = new HashSet<>();
        for (int region = 0; region < Regions.COUNT; region++) {
            codes.add(Regions.code(region));
        }
        assertThat(codes).hasSize(180);
    }

    /** Benchmarks compare commits on these events, so they must not change unnoticed. */
    @Test
    void aSeedFixesEveryByte() {
        assertThat(List.of(checksum(Shape.COUNTED, 1), checksum(Shape.COUNTED, 2), checksum(Shape.REALISTIC, 1)))
                .containsExactly(2516763665L, 2404393620L, 2476585774L);
    }

    private long checksum(Shape shape, long seed) {
        Model model = new Model(shape, seed);
        Traffic traffic = new Traffic(model, SHORT_RUN, Quirks.USUAL, MIDNIGHT);
        EventLines lines = new EventLines(model, EventLines.Format.NDJSON);
        CRC32 checksum = new CRC32();
        for (long index = 0; index < SHORT_RUN.events(); index++) {
            traffic.read(index, event);
            checksum.update(lines.line(event));
        }
        return checksum.getValue();
    }
}
