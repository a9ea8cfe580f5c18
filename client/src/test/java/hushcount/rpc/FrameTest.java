package hushcount.rpc;

import hushcount.wire.ByteReader;
import hushcount.wire.Mutations;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FrameTest {
    @Test
    void aDamagedFrameIsRefused() {
        ByteBuffer[] frame = Frame.of(Frame.REQUEST, 77, "a payload").buffers();
        byte[] sound = ByteBuffer.allocate(25).put(frame[0]).put(frame[1]).array();

        Mutations.fuzz(sound, bytes -> {
            ByteReader in = new ByteReader(bytes);
            Frame.Header header = new Frame.Header(in.readRaw(Frame.HEADER_BYTES));
            header.with(in.readRaw(header.length));
            in.expectEnd();
            return sound;
        });
    }
}
