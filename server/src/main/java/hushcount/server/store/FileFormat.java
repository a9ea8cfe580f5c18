package hushcount.server.store;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** What a checksummed file holds: four ASCII characters, and the version of its layout. */
public record FileFormat(String tag, int version) {
    public FileFormat {
        if (!tag.matches("\\p{Graph}{4}")) {
            throw new IllegalArgumentException("a format's tag is four ASCII characters, not '" + tag + "'");
        }
    }

    int tagBits() {
        return ByteBuffer.wrap(tag.getBytes(StandardCharsets.US_ASCII)).getInt();
    }
}
