package hushcount.cli.admin;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How warehouses lay out their files, by name alone. Names have {@code /} between their parts, on a disk as in a bucket. */
final class LakeLayout {
    /** Hive and Spark take a name that starts so for a marker, a checksum or unfinished work. */
    private static final Pattern HIDDEN = Pattern.compile("(^|/)[_.]");

    /** Hive's files have no ending. */
    private static final Pattern DATA = Pattern.compile(
            "(?i)(^|/)[^/.]+$|\\.(parquet|parq|orc|avro|csv|tsv|json|jsonl|ndjson|gz|bz2|snappy|zst)$");

    /** Formats whose folders keep the files of deleted and replaced rows, and whose log alone says which files count. */
    private record TableFormat(String name, String logFolder, String inLogNames) {}

    private static final List<TableFormat> TABLE_FORMATS = List.of(
            new TableFormat("a Delta table", "_delta_log/", ""),
            new TableFormat("a Hudi table", ".hoodie/", ""),
            new TableFormat("an Iceberg table", "metadata/", "metadata.json"),
            new TableFormat("a Paimon table", "manifest/", "manifest-list-"));

    /** A folder of a transactional Hive table. */
    private static final Pattern HIVE_DELTA = Pattern.compile("/(delete_)?delta_\\d+_\\d+(_\\w+)?/$|/base_\\d+(_v\\d+)?/$");

    interface Folders {
        /** Whether the folder holds a file whose name passes. */
        boolean holds(String folder, Predicate<String> isSought) throws IOException;
    }

    private LakeLayout() {}

    /** A star stands for any part of one name. */
    static Predicate<String> matcherOf(String pattern) {
        return Pattern.compile(regexOf(pattern)).asMatchPredicate();
    }

    /** Whether the pattern matches some parts of a name in a row, such as its last or one of its folders. */
    static Predicate<String> partsMatcherOf(String pattern) {
        return Pattern.compile("(^|/)" + regexOf(pattern.replaceAll("^\\./|^/|/$", "")) + "(/|$)")
                .asPredicate();
    }

    private static String regexOf(String pattern) {
        return Stream.of(pattern.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining("[^/]*"));
    }

    /**
     * The files that belong with those which a pattern matches. A pattern for all files of some partitions, like {@code dt=*}{@code /*.parquet},
     * means all data in them. Any other with a star means deeper files too, if its last part matches them or their folder.
     */
    static Predicate<String> meantBy(String pattern) {
        int lastPart = pattern.lastIndexOf('/') + 1;
        String folder = pattern.substring(0, lastPart);
        String file = pattern.substring(lastPart);
        boolean takesPartitions = (folder.contains("*") || folder.contains("=")) && file.startsWith("*");
        Pattern inFolder = Pattern.compile(regexOf(folder));
        Predicate<String> hasMatchingPart = partsMatcherOf(file);
        return name -> {
            var start = inFolder.matcher(name);
            if (!pattern.contains("*") || !start.lookingAt()) {
                return false;
            }
            String rest = name.substring(start.end());
            return isData(rest) && (takesPartitions || hasMatchingPart.test(rest));
        };
    }

    /** @param name from the folder that is being read on */
    static boolean isData(String name) {
        return !HIDDEN.matcher(name).find() && DATA.matcher(name).find();
    }

    /** What kind of table has its log in this folder, whose name ends with a slash. */
    static Optional<String> tableIn(String folder, Folders folders) throws IOException {
        if (HIVE_DELTA.matcher(folder).find()) {
            return Optional.of("a part of a transactional Hive table");
        }
        for (TableFormat format : TABLE_FORMATS) {
            if (folders.holds(folder + format.logFolder(), name -> name.contains(format.inLogNames()))) {
                return Optional.of(format.name());
            }
        }
        return Optional.empty();
    }
}
