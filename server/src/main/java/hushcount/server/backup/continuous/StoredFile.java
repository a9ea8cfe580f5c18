package hushcount.server.backup.continuous;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * A counter shard's log or archive in the store, cut into pieces. No piece is ever written with two contents: as a log grows, its
 * last, short piece gets a new name. So a write that the network has delayed cannot undo a later one.
 *
 * @param id random, since the copies of a shard differ in their bytes
 * @param node the one that can add to it
 */
record StoredFile(int shard, String id, boolean archive, long bytes, String node) {
    /** A log's last piece is sent again with each release, and a restore asks for each piece, so this is a compromise. */
    static final int PIECE_BYTES = 2 << 20;

    static final String LOGS = "logs/";
    static final String ARCHIVES = "archives/";

    record Piece(String name, long offset, int bytes) {}

    /** The archives that these pieces belong to, for when their index is lost. One whose upload was broken off is among them. */
    static List<StoredFile> archivesAmong(int shard, Collection<String> pieceNames) {
        Pattern piece = Pattern.compile(".*/" + ARCHIVES + shard + "\\.(\\w+)\\.\\d+\\.(\\d{1,9})");
        Map<String, Long> bytesById = new TreeMap<>();
        pieceNames.stream()
                .map(piece::matcher)
                .filter(Matcher::matches)
                .forEach(name -> bytesById.merge(name.group(1), Long.parseLong(name.group(2)), Long::sum));
        return bytesById.entrySet().stream()
                .map(file -> new StoredFile(shard, file.getKey(), true, file.getValue(), ""))
                .toList();
    }

    StoredFile grownTo(long length) {
        return new StoredFile(shard, id, archive, length, node);
    }

    List<Piece> pieces() {
        return piecesFrom(0);
    }

    /** From the one that holds that offset. */
    List<Piece> piecesFrom(long offset) {
        return LongStream.range(offset / PIECE_BYTES, Math.ceilDiv(bytes, PIECE_BYTES))
                .mapToObj(this::piece)
                .toList();
    }

    /** The piece that a longer version of the file does not use. */
    Optional<Piece> shortPiece() {
        return piecesFrom(bytes).stream().findFirst();
    }

    /** What the names of its pieces start with. */
    String prefix() {
        return (archive ? ARCHIVES : LOGS) + shard + "." + id + ".";
    }

    private Piece piece(long number) {
        int length = (int) Math.min(PIECE_BYTES, bytes - number * PIECE_BYTES);
        return new Piece(prefix() + number + "." + length, number * PIECE_BYTES, length);
    }
}
