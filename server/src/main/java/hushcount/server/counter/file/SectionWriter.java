package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.server.store.FileChannels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Appends sections of any size to a file, through one buffer. */
final class SectionWriter {
    private static final int BUFFER_BYTES = 1 << 17;

    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long bufferOffset;

    SectionWriter(FileChannel channel, long offset) {
        this.channel = channel;
        this.bufferOffset = offset;
    }

    void write(Section section) throws IOException {
        write(section.kind(), section.first(), section.last(), section::copyTo);
    }

    /** Writes the sections' contents as one section, unless there are none. */
    void join(List<Section> sections) throws IOException {
        join(sections, Section::copyTo);
    }

    /** The same, with what {@code content} makes of each. */
    void join(List<Section> sections, BiConsumer<Section, Sink> content) throws IOException {
        if (!sections.isEmpty()) {
            Section head = sections.getFirst();
            write(
                    head.kind(),
                    head.first(),
                    sections.getLast().last(),
                    sink -> sections.forEach(s -> content.accept(s, sink)));
        }
    }

    void write(Kind kind, int first, int last, Consumer<Sink> content) throws IOException {
        if (buffer.remaining() < SectionHeader.BYTES) {
            flush();
        }
        long headerOffset = end();
        buffer.put(new byte[SectionHeader.BYTES]);
        CRC32C crc = new CRC32C();
        try {
            content.accept((bytes, length) -> {
                crc.update(bytes, 0, length);
                put(bytes, length);
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        long length = end() - headerOffset - SectionHeader.BYTES;
        byte[] header = SectionHeader.write(kind, first, last, length, (int) crc.getValue());
        if (headerOffset >= bufferOffset) {
            buffer.put((int) (headerOffset - bufferOffset), header);
        } else {
            FileChannels.writeFully(channel, ByteBuffer.wrap(header), headerOffset);
        }
    }

    /** Waits until everything is on the disk, and returns the file's length. */
    long sync() throws IOException {
        flush();
        channel.force(false);
        return end();
    }

    private long end() {
        return bufferOffset + buffer.position();
    }

    private void put(byte[] bytes, int length) {
        try {
            for (int done = 0; done < length; ) {
                if (!buffer.hasRemaining()) {
                    flush();
                }
                int step = Math.min(buffer.remaining(), length - done);
                buffer.put(bytes, done, step);
                done += step;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void flush() throws IOException {
        FileChannels.writeFully(channel, buffer.flip(), bufferOffset);
        bufferOffset += buffer.limit();
        buffer.clear();
    }
}
