package hushcount.formats.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;

/** Turns UTF-16, as Excel's "Unicode text" and PowerShell write it, into UTF-8. */
final class Utf16Stream extends InputStream {
    private final Reader reader;
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private final CharBuffer chars = CharBuffer.allocate(8192);
    private final ByteBuffer bytes = ByteBuffer.allocate(3 * chars.capacity()).flip();

    Utf16Stream(InputStream in) {
        reader = new InputStreamReader(in, StandardCharsets.UTF_16.newDecoder());
    }

    @Override
    public int read() throws IOException {
        return fill() ? bytes.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        if (!fill()) {
            return -1;
        }
        int count = Math.min(most, bytes.remaining());
        bytes.get(into, from, count);
        return count;
    }

    @Override
    public int available() throws IOException {
        return bytes.hasRemaining() || reader.ready() ? 1 : 0;
    }

    private boolean fill() throws IOException {
        try {
            while (!bytes.hasRemaining()) {
                if (reader.read(chars) < 0) {
                    return false;
                }
                encoder.encode(chars.flip(), bytes.clear(), false);
                chars.compact();
                bytes.flip();
            }
            return true;
        } catch (CharacterCodingException e) {
            throw new BadInputException("the input starts as UTF-16 but is not valid UTF-16; save it as UTF-8");
        }
    }
}
