package hushcount.generator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each trait is checked in both views of the model: listener by listener, and in order of time. */
class FanHabitsTest {
    private static final int DAY = 20_518;
    private static final long MIDNIGHT = DAY * 86_400_000L;
    private static final int LISTENERS = 8000;
    private static final Model MODEL = new Model(Shape.FANS.withListeners(LISTENERS), 7).onDay(DAY);
    private static final Discography DISCOGRAPHY = MODEL.discography().orElseThrow();

    private record Heard(int listener, int track, EventType type, long arrivalMillis, long delayMinutes) {}

    private static List<List<Heard>> bothViews() {
        List<Heard> byListener = new ArrayList<>();
        ListenerDay day = new ListenerDay(MODEL);
        for (int listener = 0; listener < LISTENERS; listener++) {
            for (int at = 0, events = day.load(listener); at < events; at++) {
                byListener.add(
                        new Heard(listener, day.track(at), day.type(at), day.millisOfDay(at), day.delayMinutes(at)));
            }
        }
        List<Heard> byTime = new ArrayList<>();
        Pace pace = Pace.natural(MODEL, MIDNIGHT, Duration.ofDays(1));
        Traffic traffic = new Traffic(MODEL, pace, Quirks.NONE, MIDNIGHT);
        Event event = new Event();
        for (long index = 0; index < pace.events(); index++) {
            traffic.read(index, event);
            long arrival = pace.dueNanos(index) / 1_000_000;
            long delay = (MIDNIGHT + arrival) / 60_000 - event.timeMillis() / 60_000;
            byTime.add(new Heard(event.listener(), event.track(), event.type(), arrival, delay));
        }
        return List.of(byListener, byTime);
    }

    private static Collection<List<Heard>> diaries(List<Heard> events) {
        return events.stream().collect(groupingBy(Heard::listener)).values();
    }

    private static double share(List<Heard> events, Predicate<Heard> test) {
        return (double) events.stream().filter(test).count() / events.size();
    }

    @Test
    void someDevicesSendLateButInsideTheDefaultLateness() {
        for (List<Heard> events : bothViews()) {
            assertThat(events.size()).isCloseTo(60 * LISTENERS, withinPercentage(3));
            assertThat(share(events, heard -> heard.delayMinutes() > 0)).isBetween(0.1, 0.2);
            assertThat(share(events, heard -> heard.delayMinutes() > 10)).isBetween(0.02, 0.06);
            assertThat(share(events, heard -> heard.delayMinutes() < 0 || heard.delayMinutes() > 45))
                    .isZero();
        }
    }

    @Test
    void skippingIsAPersonsHabitAndComesInRuns() {
        for (List<Heard> events : bothViews()) {
            double[] skipShares = diaries(events).stream()
                    .filter(diary -> diary.size() > 200)
                    .mapToDouble(diary -> share(diary, heard -> heard.type() == EventType.SKIP))
                    .sorted()
                    .toArray();
            assertThat(skipShares[skipShares.length / 8]).isLessThan(0.05);
            assertThat(skipShares[skipShares.length * 7 / 8]).isGreaterThan(0.35);

            List<Heard> skips = events.stream()
                    .filter(heard -> heard.type() == EventType.SKIP)
                    .toList();
            long soonAfterAnother = diaries(skips).stream()
                    .mapToLong(own -> IntStream.range(1, own.size())
                            .filter(at -> own.get(at).arrivalMillis()
                                            - own.get(at - 1).arrivalMillis()
                                    < 30_000)
                            .count())
                    .sum();
            assertThat(soonAfterAnother).isGreaterThan(skips.size() / 2);
        }
    }

    @Test
    void somePeopleLoopOneTrackForAWholeSession() {
        for (List<Heard> events : bothViews()) {
            long loopers = diaries(events).stream()
                    .filter(diary -> !MODEL.audience.isBot(diary.getFirst().listener()))
                    .filter(diary -> IntStream.rangeClosed(15, diary.size())
                            .anyMatch(end -> diary.subList(end - 15, end).stream()
                                    .allMatch(heard ->
                                            heard.track() == diary.get(end - 1).track())))
                    .count();
            assertThat((double) loopers / LISTENERS).isBetween(0.01, 0.05);
        }
    }

    @Test
    void aSessionsFirstTracksAreMorePopularThanItsLaterOnes() {
        int[] fromTheTop = new int[2];
        FanHabits habits = requireNonNull(MODEL.fanHabits());
        for (int number = 0; number < 40_000; number++) {
            int listener = number % 1000;
            long session = Course.sessionOf(listener, Dice.roll(1, number));
            for (int late = 0; late < 2 && habits.courseOf(session).length() > 25; late++) {
                fromTheTop[late] += MODEL.rank(MODEL.track(listener, 0, session, 25 * late, 600), 0) < 3000 ? 1 : 0;
            }
        }
        assertThat((double) fromTheTop[0]).isGreaterThan(1.4 * fromTheTop[1]);
    }

    @Test
    void fansRushToAReleaseWhenItComesOutAndPlayItFromTheTop() {
        Release album = DISCOGRAPHY.releases(DAY).stream()
                .filter(release -> release.tracks() >= 8)
                .findFirst()
                .orElseThrow();
        int out = DAY * 1440 + album.minute();
        assertThat(sessionsOpeningWith(album.firstTrack(), out - 1)).isZero();
        assertThat(sessionsOpeningWith(album.firstTrack() + 1, out)).isZero();
        long atOnce = sessionsOpeningWith(album.firstTrack(), out);
        assertThat((double) atOnce).isCloseTo(album.fanShare() * LISTENERS, withinPercentage(40));
        assertThat(sessionsOpeningWith(album.firstTrack(), out + 360)).isBetween(1L, atOnce / 3);
    }

    private static long sessionsOpeningWith(int track, int start) {
        return IntStream.range(0, LISTENERS)
                .map(listener -> MODEL.track(
                        listener,
                        MODEL.regionOf(listener),
                        Course.sessionOf(listener, Dice.roll(1, listener)),
                        0,
                        start))
                .filter(first -> first == track)
                .count();
    }

    @Test
    void albumsAreUnevenAndEachHasOneArtistAndLabelWhileSomeTracksHaveAGuest() {
        Map<Integer, List<Integer>> albums =
                IntStream.range(0, 20_000).boxed().collect(groupingBy(DISCOGRAPHY::albumOf));
        Map<Integer, Long> byLength = albums.values().stream().collect(groupingBy(List::size, counting()));
        assertThat(byLength).hasSizeGreaterThan(10);
        assertThat(byLength.get(1)).isGreaterThan(albums.size() / 3);
        for (List<Integer> tracks : albums.values()) {
            assertThat(tracks.stream().map(DISCOGRAPHY::artistOf).distinct()).hasSize(1);
            assertThat(tracks.stream().map(DISCOGRAPHY::labelOf).distinct()).hasSize(1);
            assertThat(tracks).noneMatch(track -> DISCOGRAPHY.guestOf(track) == DISCOGRAPHY.artistOf(track));
        }
        assertThat(IntStream.range(0, 20_000).filter(track -> DISCOGRAPHY.guestOf(track) != Discography.NO_GUEST))
                .hasSizeBetween(2000, 2800);
    }
}
