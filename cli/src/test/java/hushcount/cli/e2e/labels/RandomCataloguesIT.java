package hushcount.cli.e2e.labels;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.labels.RandomCatalogue.Entry;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While the catalogue and the rollups change at random from day to day, each figure is true in its named unit or is null for a reason,
 * and each token gets all that is its own and nothing else. {@code -Dseeds=50} runs more histories.
 */
class RandomCataloguesIT {
    private static final Instant FIRST_DAY = LabelService.at("06T00:00");
    private static final int DAYS = 5;
    private static final int CHANGES_A_DAY = 5;
    private static final int QUESTIONS_A_DAY = 10;

    private final List<List<Entry>> stored = new ArrayList<>();
    private final Map<Instant, Truth.Day> days = new TreeMap<>();
    private final List<Truth.Plays> plays = new ArrayList<>();
    private final Set<Set<String>> ofListeners = new HashSet<>();
    private Random random;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerIsTrueAndWithinItsScope(int seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work)
            throws IOException {
        random = new Random(seed);
        String mainKey = seed % 2 == 0 ? "key = [\"track\", \"region\"]\n" : "key = [\"region\", \"track\"]\n";
        for (int rollup = seed % 2; rollup < RandomReads.KEYS.size(); rollup += 2) {
            ofListeners.add(Set.copyOf(RandomReads.KEYS.get(rollup)));
        }
        RandomCatalogue catalogue = new RandomCatalogue(random);
        try (LabelService service = new LabelService(work, mainKey + LabelService.BY_TRACK)) {
            List<RandomReads> readers = List.of(
                    reader(service.api(Role.OPERATOR), "", true),
                    reader(service.api(Role.ANALYST), "", false),
                    reader(service.scopedTo("label=Harbour"), "Harbour", true),
                    reader(service.scopedTo("label=Rival"), "Rival", true));
            plan(FIRST_DAY, service, mainKey, catalogue);
            for (int day = 0; day < DAYS; day++) {
                playAt(hourOf(day, 5), service);
                changeInSteps(service, catalogue);
                plan(hourOf(day + 1, 0), service, mainKey, catalogue);
                playAt(hourOf(day, 20), service);
                service.advanceTo(hourOf(day, 21));
                for (int question = 0; question < QUESTIONS_A_DAY; question++) {
                    Truth.Period period = periodUpTo(day);
                    readers.parallelStream().forEach(reader -> reader.check(period));
                }
                readers.get(1)
                        .checkReport(
                                service.cli(Role.ANALYST),
                                hourOf(random.nextInt(day + 1), 21).minusSeconds(60));
            }
        } catch (AssertionError wrong) {
            throw new AssertionError("With the days " + days + ": " + wrong.getMessage(), wrong);
        }
    }

    private RandomReads reader(Api api, String label, boolean seesAhead) {
        return new RandomReads(
                new Random(random.nextLong()), api, new Truth(label, seesAhead, stored, days, ofListeners, plays));
    }

    /** No day is counted with the editions between the steps. */
    private void changeInSteps(LabelService service, RandomCatalogue catalogue) throws IOException {
        String moved = catalogue.moveTrack();
        store(service, catalogue);
        if (random.nextBoolean()) {
            catalogue.withdraw(moved);
        }
        for (int step = 0; step < CHANGES_A_DAY; step++) {
            if (random.nextBoolean()) {
                store(service, catalogue);
            }
            catalogue.change();
        }
    }

    private void store(LabelService service, RandomCatalogue catalogue) throws IOException {
        // Two in three editions arrive as updates.
        Optional<String> changes = stored.size() % 3 == 0 ? Optional.empty() : catalogue.changesSince(stored.getLast());
        if (changes.isPresent()) {
            service.update(changes.get());
        } else {
            service.store(catalogue.csv());
        }
        stored.add(catalogue.edition());
    }

    private void plan(Instant day, LabelService service, String mainKey, RandomCatalogue catalogue) throws IOException {
        StringBuilder settings = new StringBuilder(mainKey + LabelService.BY_TRACK);
        Set<Set<String>> rollups = new HashSet<>();
        for (List<String> fields : RandomReads.KEYS) {
            if (random.nextInt(6) > 0) {
                String[] key = fields.toArray(String[]::new);
                settings.append(
                        ofListeners.contains(Set.copyOf(fields))
                                ? LabelService.listenersBy(key)
                                : LabelService.fromCatalogue(key));
                rollups.add(Set.copyOf(fields));
            }
        }
        service.apply(settings.toString());
        store(service, catalogue);
        days.put(day, new Truth.Day(catalogue.edition(), rollups));
    }

    private void playAt(Instant time, LabelService service) {
        service.advanceTo(time);
        for (String track : RandomCatalogue.TRACKS) {
            for (String region : List.of("US", "DE")) {
                int listeners = random.nextInt(10, 60);
                service.send(
                        listeners,
                        region,
                        "play",
                        Collections.nCopies(Truth.PLAYS_EACH, track).toArray(String[]::new));
                plays.add(new Truth.Plays(time, track, region, listeners));
            }
        }
    }

    private Truth.Period periodUpTo(int today) {
        int last = random.nextBoolean() ? today : random.nextInt(today + 1);
        return new Truth.Period(
                hourOf(random.nextInt(last + 1), random.nextBoolean() ? 0 : 12),
                hourOf(last, 21).minusSeconds(60));
    }

    private static Instant hourOf(int day, int hour) {
        return FIRST_DAY.plus(Duration.ofDays(day).plusHours(hour));
    }
}
