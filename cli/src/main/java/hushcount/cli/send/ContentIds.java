package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.wire.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Gives an event an id that follows from its listener, time and key, so that any later export of it gets the same. */
final class ContentIds {
    private static final int ID_BYTES = 16;

    private final ByteWriter content = new ByteWriter();
    private final MessageDigest sha256;

    ContentIds() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    void assignTo(Row row) {
        if (row.problem() != null) {
            return;
        }
        content.clear();
        content.writeLong(row.timeMillis());
        for (int column = Row.USER; column < row.columns(); column++) {
            content.writeBytes(row.array(column), row.offset(column), row.length(column));
        }
        sha256.update(content.array(), 0, content.size());
        byte[] id = HexFormat.of().formatHex(sha256.digest(), 0, ID_BYTES).getBytes(US_ASCII);
        row.set(Row.EVENT_ID, id, 0, id.length);
    }
}
