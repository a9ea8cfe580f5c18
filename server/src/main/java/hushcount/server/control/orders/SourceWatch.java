package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.HeardWatermark;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Source;
import hushcount.server.view.Incident;
import hushcount.wire.Watermark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds an {@link Incident} for the time that turns late before a known {@link Source} has passed it. For example, a connector that
 * dies at 18:00 has 18:00 to 23:59 marked at midnight. Readers see incidents, so this goes by {@link Watermark}s and clocks alone.
 *
 * <ul>
 *   <li>A source is known from its first watermark, and passes time as its {@link SourceProducers} say.
 *   <li>One with a name rests once its producers have ended on purpose. What it has missed is marked when it returns.
 *   <li>One without a name is forgotten when its producer ends on purpose. If that falls silent, the next to start with its token
 *       takes its place, or one that started just before it stopped.
 *   <li>An operator who removes an incident ends the sources that would add it again; see {@link Incidents#removeWithSources}.
 * </ul>
 */
public final class SourceWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SourceWatch.class);

    /** Each change of the sources logs all of them. */
    static final int MOST = 5000;

    /** A new leader takes the sources to be this much further behind than they are, at most. */
    private static final long LOGGED_EVERY_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A test clock may pass that in a moment. */
    private static final long BETWEEN_ENTRIES_MILLIS = Duration.ofSeconds(2).toMillis();

    /** The leader itself was away, so it cannot tell who has been silent. */
    private static final long LONGEST_PAUSE_MILLIS = Duration.ofSeconds(10).toMillis();

    /** A deploy may start a producer this long before it kills the old one. Two that start within this time are meant to run together. */
    private static final long OVERLAP_MILLIS = Duration.ofMinutes(5).toMillis();

    private static final long UNKNOWN = Long.MIN_VALUE / 2;

    /** A source with its newest watermarks. */
    private static final class Watched {
        final SourceProducers producers;
        Source source;
        long heardSteadyMillis;
        boolean hasEnded;
        /** When it was placed without replacing another. Only the leader that did so knows. */
        long addedMillis = UNKNOWN;

        Watched(Source source, long heardSteadyMillis, boolean mayBeStranded) {
            producers = new SourceProducers(mayBeStranded);
            this.source = source;
            this.heardSteadyMillis = heardSteadyMillis;
        }
    }

    /** A producer without a name, while it may yet turn out to replace a silent one. */
    private record Newcomer(Watched watched, long cameMillis, long cameSteadyMillis) {}

    /** The place of a producer that has ended on purpose. Its restart must not pass for a dead one's. */
    private record Vacancy(String token, long millis) {}

    private record Replacement(Watched dead, Newcomer by) {}

    private final Outages outages;
    private final List<Replacement> replacements = new ArrayList<>();
    private final List<Vacancy> vacancies = new ArrayList<>();
    private final Map<String, Watched> known = new LinkedHashMap<>();
    private final Map<String, Newcomer> newcomers = new LinkedHashMap<>();
    /** The producers that were added of late, and have replaced none. */
    private final List<Watched> added = new ArrayList<>();

    /** A watermark that was held up on its way must not bring its producer back. */
    private final SequencedSet<Long> endedProducers = new LinkedHashSet<>();

    private long listeningSinceSteadyMillis;
    private long lookedSteadyMillis = Long.MIN_VALUE / 2;
    private long loggedSteadyMillis = Long.MIN_VALUE / 2;

    public SourceWatch(Outages outages) {
        this.outages = outages;
    }

    /** The next state must be logged before the next look. */
    public Optional<ControllerState> look(
            ControllerState state, List<HeardWatermark> heard, long nowMillis, long steadyMillis) {
        if (steadyMillis - lookedSteadyMillis > LONGEST_PAUSE_MILLIS) {
            listeningSinceSteadyMillis = steadyMillis;
        }
        lookedSteadyMillis = steadyMillis;
        Map<String, Source> logged = followLog(state, steadyMillis);
        Look look = new Look(state, nowMillis, steadyMillis);
        vacancies.removeIf(one -> nowMillis - one.millis > OVERLAP_MILLIS);
        replacements.removeIf(one -> nowMillis - one.by.cameMillis > OVERLAP_MILLIS);
        heard.forEach(look::hear);
        look.placeNewcomers();
        look.dropSucceeded();
        added.removeIf(one -> nowMillis - one.addedMillis > 2 * OVERLAP_MILLIS);
        known.values().stream().filter(look::isSilent).forEach(watched -> look.markWhatIsLate(watched.source));
        makeRoom();
        List<Source> sources = known.values().stream().map(one -> one.source).toList();
        if (look.next.version() == state.version() && !mustBeLogged(sources, logged, steadyMillis)) {
            return Optional.empty();
        }
        loggedSteadyMillis = steadyMillis;
        return Optional.of(state.with(look.next.schedule()).withSources(sources));
    }

    private Map<String, Source> followLog(ControllerState state, long steadyMillis) {
        Map<String, Source> logged = new LinkedHashMap<>();
        state.sources().forEach(source -> logged.put(source.spelt(), source));
        known.keySet().retainAll(logged.keySet());
        logged.forEach((key, source) ->
                known.computeIfAbsent(key, _ -> new Watched(source, steadyMillis, !source.isResting())));
        return logged;
    }

    private boolean mustBeLogged(List<Source> sources, Map<String, Source> logged, long steadyMillis) {
        boolean mayLogProgress = steadyMillis - loggedSteadyMillis >= BETWEEN_ENTRIES_MILLIS;
        return sources.size() != logged.size()
                || sources.stream().anyMatch(source -> {
                    Source was = logged.get(source.spelt());
                    return was == null
                            || was.isResting() != source.isResting()
                            || (mayLogProgress && source.passedMillis() - was.passedMillis() >= LOGGED_EVERY_MILLIS);
                });
    }

    /** Forgets those that have rested longest, and then the newest. */
    private void makeRoom() {
        if (known.size() > MOST) {
            List<Source> newestFirst =
                    known.values().stream().map(one -> one.source).toList().reversed();
            newestFirst.stream()
                    .sorted(Comparator.comparingLong(one -> one.isResting() ? one.passedMillis() : Long.MAX_VALUE))
                    .limit(known.size() - MOST)
                    .forEach(source -> known.remove(source.spelt()));
        }
    }

    /** One moment's decisions. */
    private final class Look {
        private final long nowMillis;
        private final long steadyMillis;
        private ControllerState next;

        Look(ControllerState state, long nowMillis, long steadyMillis) {
            next = state;
            this.nowMillis = nowMillis;
            this.steadyMillis = steadyMillis;
        }

        void hear(HeardWatermark heard) {
            Watermark watermark = heard.watermark();
            if (endedProducers.contains(watermark.producer())) {
                return;
            }
            Watched watched = watchedOf(heard);
            if (watermark.isFirst() || isSilent(watched)) {
                markGap(watched.source, watermark.reach().isPresumed(), nowMillis);
            }
            watched.heardSteadyMillis = steadyMillis;
            watched.source = watched.source.resting(false);
            watched.producers
                    .behindAfter(watermark, steadyMillis)
                    .ifPresent(behind -> watched.source = watched.source.passing(nowMillis - behind));
            if (hasListenedLongEnough()) {
                markWhatIsLate(watched.source);
            }
            if (watermark.isLast()) {
                end(watched, watermark.producer());
            }
        }

        private Watched watchedOf(HeardWatermark heard) {
            Watermark watermark = heard.watermark();
            Source unknown = watermark.source().isEmpty()
                    ? new Source(Long.toHexString(watermark.producer()), heard.token(), nowMillis, false)
                    : new Source(watermark.source(), "", nowMillis, false);
            if (unknown.hasName() || known.containsKey(unknown.spelt()) || newcomers.size() >= MOST) {
                return known.computeIfAbsent(unknown.spelt(), _ -> new Watched(unknown, steadyMillis, false));
            }
            return newcomers
                    .computeIfAbsent(
                            unknown.spelt(),
                            _ -> new Newcomer(new Watched(unknown, steadyMillis, false), nowMillis, steadyMillis))
                    .watched();
        }

        private void end(Watched watched, long producer) {
            endedProducers.add(producer);
            if (endedProducers.size() > MOST) {
                endedProducers.removeFirst();
            }
            if (watched.source.hasName()) {
                watched.source = watched.source.resting(watched.producers.haveAllEnded());
            } else {
                // A newcomer stays one, since it may have finished a dead producer's work.
                watched.hasEnded = true;
                if (known.remove(watched.source.spelt()) != null && !takeEarlySuccessorOf(watched)) {
                    vacate(watched.source);
                }
            }
        }

        /** A deploy may have started this producer's successor first, which then passed for a dead one's. */
        private void vacate(Source ended) {
            replacements.stream()
                    .filter(one -> one.dead.source.token().equals(ended.token()) && !one.by.watched.hasEnded)
                    .findFirst()
                    .ifPresentOrElse(
                            mistaken -> {
                                replacements.remove(mistaken);
                                known.put(mistaken.dead.source.spelt(), mistaken.dead);
                            },
                            () -> vacancies.add(new Vacancy(ended.token(), nowMillis)));
        }

        /** Forgets the silent producers whose successors started just before they stopped. */
        void dropSucceeded() {
            known.values().stream()
                    .filter(watched -> isSilent(watched) && !watched.source.hasName())
                    .toList()
                    .forEach(silent -> {
                        if (takeEarlySuccessorOf(silent)) {
                            known.remove(silent.source.spelt());
                        }
                    });
        }

        private boolean takeEarlySuccessorOf(Watched old) {
            Optional<Watched> successor = added.stream()
                    .filter(one -> one.source.token().equals(old.source.token())
                            && !one.hasEnded
                            && !isSilent(one)
                            && one.addedMillis - old.addedMillis >= OVERLAP_MILLIS
                            && Math.abs(old.source.passedMillis() - one.addedMillis) <= OVERLAP_MILLIS)
                    .findFirst();
            successor.ifPresent(added::remove);
            return successor.isPresent();
        }

        /** A newcomer waits until all of its token's producers have been heard since it came, or one of them is silent. */
        void placeNewcomers() {
            if (newcomers.isEmpty()) {
                return;
            }
            Map<String, List<Watched>> longestUnheardFirst = known.values().stream()
                    .sorted(Comparator.comparingLong(one -> one.heardSteadyMillis))
                    .collect(Collectors.groupingBy(
                            one -> one.source.token(), HashMap::new, Collectors.toCollection(ArrayList::new)));
            newcomers
                    .values()
                    .removeIf(newcomer -> place(
                            newcomer, longestUnheardFirst.getOrDefault(newcomer.watched.source.token(), List.of())));
        }

        private boolean place(Newcomer newcomer, List<Watched> others) {
            Optional<Vacancy> vacancy = vacancies.stream()
                    .filter(one -> one.token.equals(newcomer.watched.source.token()))
                    .findFirst();
            if (vacancy.isPresent()) {
                vacancies.remove(vacancy.get());
            } else if (!others.isEmpty() && others.getFirst().heardSteadyMillis <= newcomer.cameSteadyMillis) {
                if (!isSilent(others.getFirst())) {
                    return false;
                }
                Watched dead = others.removeFirst();
                markGap(dead.source, true, newcomer.cameMillis);
                known.remove(dead.source.spelt());
                replacements.add(new Replacement(dead, newcomer));
            } else if (!newcomer.watched.hasEnded) {
                newcomer.watched.addedMillis = newcomer.cameMillis;
                added.add(newcomer.watched);
            }
            if (!newcomer.watched.hasEnded) {
                LOG.info("Expecting watermarks from {}", newcomer.watched.source.spelt());
                known.put(newcomer.watched.source.spelt(), newcomer.watched);
            }
            return true;
        }

        boolean isSilent(Watched watched) {
            return !watched.source.isResting()
                    && hasListenedLongEnough()
                    && steadyMillis - watched.heardSteadyMillis >= SourceProducers.SILENT_MILLIS;
        }

        private boolean hasListenedLongEnough() {
            return steadyMillis - listeningSinceSteadyMillis >= SourceProducers.SILENT_MILLIS;
        }

        /** A producer that cannot see its backlog will say at once that it has none. */
        private void markGap(Source source, boolean isPresumed, long backMillis) {
            if (!isPresumed) {
                markWhatIsLate(source);
            } else if (backMillis - source.passedMillis() >= LateMinutes.SHORTEST_MILLIS) {
                mark(source, new LateMinutes(next).whenSent(source.passedMillis(), Minutes.of(backMillis), backMillis));
            }
        }

        void markWhatIsLate(Source source) {
            mark(source, new LateMinutes(next).since(source.passedMillis(), nowMillis));
        }

        private void mark(Source source, Optional<Incident> late) {
            late.ifPresent(incident -> {
                long before = next.version();
                next = outages.markForGood(next, incident);
                if (next.version() != before) {
                    LOG.warn(
                            "Adding the incident {}, since {} has not sent that time",
                            incident.spelt(),
                            source.spelt());
                }
            });
        }
    }
}
