package hushcount.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** What a checksummed file holds: four ASCII characters, and the version of its layout. */
public record FileFormat(String tag, int version) {
    public FileFormat {
        if (!tag.matches("\\p{Graph}{4}")) {
            throw new IllegalArgumentException("a format's tag is four ASCII characters, not '" + tag + "'");
        }
    }

    /** Throws unless the tag and the version that a file holds are these. */
    public void expect(Path file, int foundTagBits, int foundVersion) throws IOException {
        expectTag(file, foundTagBits);
        if (foundVersion != version) {
            throw new IOException(
                    "%s has format version %d, and this program reads %d".formatted(file, foundVersion, version));
        }
    }

    void expectTag(Path file, int foundTagBits) throws DamagedFileException {
        if (foundTagBits != tagBits()) {
            throw new DamagedFileException(file, "it is not a " + tag + " file");
        }
    }

    public int tagBits() {
        return ByteBuffer.wrap(tag.getBytes(StandardCharsets.US_ASCII)).getInt();
    }
}
