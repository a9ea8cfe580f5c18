package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import hushcount.wire.EventRules;
import java.io.Closeable;
import java.io.IOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Where refused events are reported, in the order of the input. One thread calls it at a time. */
public interface Refusals extends Closeable {
    /**
     * One refused record.
     *
     * @param record as the input had it, or empty unless {@link #needsRecords}
     * @param recordBase64 the record's bytes, if they are not UTF-8 and so do not survive as text
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Refused(
            String source,
            long line,
            String status,
            String reason,
            String record,
            @JsonProperty("record_base64") @Nullable String recordBase64) {
        public static Refused of(String source, long line, String status, String reason, byte[] record) {
            boolean text = EventRules.isWellFormed(record, 0, record.length);
            String base64 = text ? null : Base64.getEncoder().encodeToString(record);
            return new Refused(source, line, status, reason, new String(record, UTF_8), base64);
        }

        byte[] recordBytes() {
            return recordBase64 == null
                    ? record.getBytes(UTF_8)
                    : Base64.getDecoder().decode(recordBase64);
        }
    }

    /** Keeping each record's text until its verdict costs time, so it is done only on request. */
    boolean needsRecords();

    /** Whether the user has chosen to have losses noted here, where they would otherwise stop a connector. */
    default boolean excusesLosses() {
        return needsRecords();
    }

    void add(Refused refused) throws IOException;

    /** Passes on what was added. */
    void flush() throws IOException;

    /** Returns once all that was flushed would survive a crash of this machine. Any thread may call it. */
    default void store() throws IOException {}
}
