package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final int TRACKS = 30;

    private final Path folder;

    HistoryTest(@TempDir Path folder) {
        this.folder = folder;
    }

    private Catalogue store(List<List<String>> rows, Catalogue replaced, Set<String> needed) throws IOException {
        Path file = Files.createTempFile(folder, "catalogue", "");
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (List<String> row : rows) {
                writer.add(row);
            }
            writer.finish(replaced, needed);
        }
        return open(file);
    }

    private static Catalogue open(Path file) throws IOException {
        CheckedFile content = CheckedFile.open(file, () -> {});
        return Catalogue.read(content.id(), content);
    }

    @Test
    void twelveMillionRecordsCanBeReplacedWithinAThirdOfTheHeapOfASmallNode() throws IOException {
        int scale = 10_000;
        List<List<String>> rows = IntStream.range(0, 12_000_000 / scale)
                .mapToObj(row -> List.of("t" + row))
                .toList();
        Catalogue replaced = store(rows, Catalogue.EMPTY, Set.of());
        try (CatalogueWriter writer = new CatalogueWriter(folder.resolve("next"), "track")) {
            for (List<String> row : rows) {
                writer.add(row);
            }

            assertThat(scale * writer.heapBytesToFinish(replaced)).isLessThan((1L << 30) / 3);
        }
    }

    @Test
    void aCatalogueOfAnotherFieldDoesNotDropAnEditionThatADayNeeds() throws IOException {
        Catalogue counted = store(List.of(List.of("hit", "Hit", "Ada")), Catalogue.EMPTY, Set.of());
        try (CatalogueWriter writer = new CatalogueWriter(folder.resolve("next"), "isrc")) {
            writer.add(List.of("USX1"));

            assertThatThrownBy(() -> writer.finish(counted, Set.of(counted.id())))
                    .hasMessageContaining("--forget");
            writer.finish(counted, Set.of("forgotten"));
        }
    }

    @Test
    void everyNeededEditionReadsAsItWasStored() throws IOException {
        storeAndCheckEditions(new Random(1), new LinkedHashMap<>());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aMergedFileReadsAsItsBaseAndHasTheEditionsOfBoth(int seed) throws IOException {
        Random random = new Random(seed);
        Map<String, List<List<String>>> all = new LinkedHashMap<>();
        Map<String, List<List<String>>> taken = new LinkedHashMap<>();
        Catalogue base = storeAndCheckEditions(random, all);
        Catalogue other = storeAndCheckEditions(random, taken);
        all.putAll(taken);

        Catalogue merged = merge(base, other, taken.keySet());

        assertThat(merged.items().map(merged::rowsOf))
                .containsExactlyElementsOf(base.items().map(base::rowsOf).toList());
        for (Catalogue file : List.of(merged, store(List.of(List.of("t0")), merged, all.keySet()))) {
            all.forEach((id, rows) -> assertHolds(file.edition(id).orElseThrow(), rows));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aCountedItemKeepsItsLastRowsWhicheverEditionsAreDropped(int seed) throws IOException {
        Random random = new Random(seed);
        Set<List<String>> rows = new LinkedHashSet<>();
        Map<String, List<Catalogue.Row>> lastRows = new HashMap<>();
        Map<String, List<String>> itemsOfCounted = new LinkedHashMap<>();
        Catalogue present = Catalogue.EMPTY;
        for (int upload = 0; upload < 60; upload++) {
            rows.removeIf(_ -> random.nextInt(3) == 0);
            for (int added = 0; added < 10; added++) {
                rows.add(List.of("t" + random.nextInt(TRACKS), "", "a" + random.nextInt(3)));
            }
            present = store(List.copyOf(rows), present, itemsOfCounted.keySet());
            present.items()
                    .map(present::rowsOf)
                    .forEach(own -> lastRows.put(own.getFirst().item(), own));
            for (String item :
                    itemsOfCounted.values().stream().flatMap(List::stream).toList()) {
                assertThat(present.latestRowsOf(item)).containsExactlyInAnyOrderElementsOf(lastRows.get(item));
            }
            itemsOfCounted.keySet().removeIf(_ -> random.nextInt(15) == 0);
            if (upload % 5 == 0) {
                itemsOfCounted.put(present.id(), present.items().toList());
            }
        }
    }

    @Test
    void aCorrectionComesBackWithItsRestoredDayAndGoesWithIt() throws IOException {
        List<List<String>> others = List.of(List.of("t1"));
        Catalogue counted = store(List.of(List.of("t0", "Wrong")), Catalogue.EMPTY, Set.of());
        Catalogue corrected = store(List.of(List.of("t0", "Right")), counted, Set.of(counted.id()));
        Catalogue withdrawn = store(others, corrected, Set.of(counted.id()));

        Catalogue restored = merge(store(others, Catalogue.EMPTY, Set.of()), withdrawn, Set.of(counted.id()));

        assertThat(restored.latestRowsOf("t0")).isEqualTo(corrected.rowsOf("t0"));
        assertThat(store(others, restored, Set.of(restored.id())).places()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Secret", "Renamed"})
    void anAlbumThatWasPutOffStaysHiddenOnceOnlyItsSingleIsLeft(String laterName) throws IOException {
        List<String> single = List.of("t0", "", "Cy", "Single", "", "2026-02-01");
        Catalogue present =
                store(List.of(single, List.of("t0", "", "Cy", "Secret", "", "2026-03-07")), Catalogue.EMPTY, Set.of());
        String counted = present.id();
        present =
                store(List.of(single, List.of("t0", "", "Cy", laterName, "", "2026-04-10")), present, Set.of(counted));
        Map<String, String> album = Map.of("album", "Secret");

        for (int upload = 0; upload < 3; upload++) {
            present = store(List.of(single, List.of("other" + upload)), present, Set.of(counted));

            KeyJudge inMarch = new KeyJudge(present.within(new Scope(Map.of(), "2026-03-08T00:00Z")), counted);
            KeyJudge inMay = new KeyJudge(present.within(new Scope(Map.of(), "2026-05-01T00:00Z")), counted);
            assertThat(inMarch.showsNames(album)).isFalse();
            assertThat(inMay.showsNames(album)).isTrue();
        }
    }

    @Test
    void aWithdrawalWithoutACorrectionKeepsNoEdition() throws IOException {
        Catalogue counted = store(List.of(List.of("t0")), Catalogue.EMPTY, Set.of());
        Set<String> needed = Set.of(counted.id());
        Catalogue lastWithIt = store(List.of(List.of("t0"), List.of("t1")), counted, needed);
        Catalogue withdrawn = store(List.of(List.of("t2")), lastWithIt, needed);

        assertThat(store(List.of(List.of("t3")), withdrawn, needed).edition(lastWithIt.id()))
                .isEmpty();
    }

    @Test
    void aRowOfBothMergedFilesTakesRoomOnce() throws IOException {
        Catalogue base = store(List.of(List.of("both"), List.of("new")), Catalogue.EMPTY, Set.of());
        Catalogue other = store(List.of(List.of("old"), List.of("both")), Catalogue.EMPTY, Set.of());
        assertThat(merge(base, other, Set.of(other.id())).places()).isEqualTo(3);
    }

    private Catalogue merge(Catalogue base, Catalogue other, Set<String> editions) throws IOException {
        Path file = folder.resolve("merged");
        CatalogueWriter.merge(file, base, other, editions, _ -> {});
        return open(file);
    }

    private Catalogue storeAndCheckEditions(Random random, Map<String, List<List<String>>> needed) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        Catalogue present = Catalogue.EMPTY;
        for (int edition = 0; edition < 40; edition++) {
            rows.removeIf(row -> random.nextInt(4) == 0 || !row.getLast().isEmpty());
            String album = edition % 5 == 0 ? "Only in this edition" : "";
            for (int added = 0; added < 10; added++) {
                rows.add(List.of("t" + random.nextInt(TRACKS), "", "a" + random.nextInt(2), album));
            }
            present = store(rows, present, needed.keySet());
            needed.put(present.id(), List.copyOf(rows));
            for (var stored : needed.entrySet()) {
                assertHolds(present.edition(stored.getKey()).orElseThrow(), stored.getValue());
            }
            needed.keySet().removeIf(_ -> random.nextInt(8) == 0);
        }
        return present;
    }

    private static void assertHolds(Catalogue edition, List<List<String>> rows) {
        assertThat(edition.rows()).isEqualTo(rows.size());
        assertThat(edition.columns().contains("album"))
                .isEqualTo(!rows.getLast().getLast().isEmpty());
        assertThat(edition.items()
                        .flatMap(item -> edition.rowsOf(item).stream())
                        .map(row -> List.of(row.item(), "", row.get("artist"), row.get("album"))))
                .containsExactlyInAnyOrderElementsOf(rows);
        assertThat(edition.itemsWith(Map.of("artist", "a1")))
                .containsExactlyInAnyOrderElementsOf(rows.stream()
                        .filter(row -> row.contains("a1"))
                        .map(List::getFirst)
                        .distinct()
                        .toList());
    }

    @Test
    void onlyChangedRowsOfNeededEditionsTakeRoom() throws IOException {
        List<List<String>> rows = new ArrayList<>(IntStream.range(0, TRACKS)
                .mapToObj(track -> List.of("t" + track, "Title"))
                .toList());
        Catalogue first = store(rows, Catalogue.EMPTY, Set.of());
        List<Catalogue> stored = new ArrayList<>(List.of(first));
        for (int edition = 1; edition < 5; edition++) {
            rows.set(0, List.of("t0", "Title " + edition));
            stored.add(store(rows, stored.getLast(), Set.of(first.id())));
        }

        assertThat(stored.stream().map(one -> stored.getLast().edition(one.id()).isPresent()))
                .containsExactly(true, false, false, true, true);
        assertThat(stored.getLast().places()).isEqualTo(TRACKS + 2);
    }
}
