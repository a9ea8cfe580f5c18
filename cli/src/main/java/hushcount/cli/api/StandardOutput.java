package hushcount.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Standard output, unbuffered. Unlike {@code System.out}, it throws, and tells a full disk from a reader that left. */
public final class StandardOutput extends OutputStream {
    public static final StandardOutput STREAM = new StandardOutput();
    /** Java gives only the text of EPIPE, whose language the launcher fixes. */
    public static final String BROKEN_PIPE = "Broken pipe";

    private final OutputStream out = new FileOutputStream(FileDescriptor.out);
    private volatile boolean readerLeft;

    private StandardOutput() {}

    /** As {@code head} does once it has enough. */
    public boolean hasReaderLeft() {
        return readerLeft;
    }

    /** For a command without an end, which must notice that its reader has left. */
    public static void println(Object line) throws IOException {
        STREAM.write((line + "\n").getBytes(UTF_8));
    }

    @Override
    public void write(int b) throws IOException {
        write(new byte[] {(byte) b});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            out.write(bytes, offset, length);
        } catch (IOException e) {
            readerLeft = BROKEN_PIPE.equals(e.getMessage());
            throw e;
        }
    }
}
