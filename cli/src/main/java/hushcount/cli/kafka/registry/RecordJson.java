package hushcount.cli.kafka.registry;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes one record's JSON. For any thread. */
final class RecordJson {
    /** Threads would fight over the usual pool of buffers, which they all share. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private static final int USUAL_BYTES = 256;

    interface Content {
        void writeTo(JsonGenerator out) throws IOException;
    }

    private RecordJson() {}

    static byte[] of(Content content) throws IOException {
        ByteArrayOutputStream json = new ByteArrayOutputStream(USUAL_BYTES);
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), json)) {
            content.writeTo(out);
        }
        return json.toByteArray();
    }

    /** The same text as {@link Instant#toString}, whose formatter is far slower. */
    static String spell(Instant time) {
        LocalDateTime utc = LocalDateTime.ofEpochSecond(time.getEpochSecond(), time.getNano(), ZoneOffset.UTC);
        return utc + (time.getEpochSecond() % 60 == 0 && time.getNano() == 0 ? ":00Z" : "Z");
    }
}
