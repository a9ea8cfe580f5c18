package hushcount.formats.input;

import java.io.IOException;
import java.util.List;

/** Files that people have at hand and that are not read, known by their first bytes. */
final class ForeignFormats {
    private static final char ANY = '?';

    /** The start has one byte a character. */
    private record Signature(String start, String message) {}

    private static final List<Signature> SIGNATURES = List.of(
            new Signature("\037\213", "compressed with gzip, which was not declared"),
            new Signature("(\265/\375", "compressed with zstd; only gzip is read, so unpack it first"),
            new Signature("\3757zXZ", "compressed with xz; only gzip is read, so unpack it first"),
            new Signature("BZh?1AY", "compressed with bzip2; only gzip is read, so unpack it first"),
            new Signature("PK\003", "a workbook or a ZIP archive; save it as CSV"),
            new Signature("\320\317\021\340", "a workbook; save it as CSV"),
            new Signature(
                    "PAR1\025",
                    "Parquet, which only the commands read, and only from a file: not from a pipe, nor in gzip"),
            new Signature("Obj\001", "an Avro file, which is not read; save it as CSV or NDJSON"),
            new Signature("?\0?\0", "UTF-16 without a byte-order mark, or not text; save it as UTF-8"),
            new Signature("\0?\0?", "UTF-16 without a byte-order mark, or not text; save it as UTF-8"));

    private ForeignFormats() {}

    static void refuse(Input input) throws IOException {
        for (Signature signature : SIGNATURES) {
            if (startsWith(input, signature.start())) {
                throw new BadInputException("the input is " + signature.message());
            }
        }
    }

    private static boolean startsWith(Input input, String start) throws IOException {
        for (int offset = 0; offset < start.length(); offset++) {
            int b = input.at(offset);
            if (start.charAt(offset) == ANY ? b <= 0 : b != start.charAt(offset)) {
                return false;
            }
        }
        return true;
    }
}
