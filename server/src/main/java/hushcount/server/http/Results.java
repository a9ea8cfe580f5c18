package hushcount.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.wire.ByteWriter;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the answer to {@code POST /v1/events}. A request has few different results, and each is spelled once. */
final class Results {
    private static final String RETRY_PROBLEM = """
            "type":"about:blank","title":"Service Unavailable","status":503,\
            "detail":"Some events have no verdict yet. Send them again; that is always safe.",""";

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Result(
            String status,
            @Nullable String minute,
            @Nullable String reason,

            @JsonProperty("may_have_counted") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean mayHaveCounted) {}

    private Results() {}

    static void write(Verdicts verdicts, int statusIfRefused, Reply reply) throws IOException {
        boolean retry = verdicts.count(Verdict.RETRY) > 0;
        int acknowledged = verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.DUPLICATE);
        reply.start(
                retry ? 503 : acknowledged < verdicts.size() ? statusIfRefused : 200,
                retry ? "application/problem+json" : "application/json");
        reply.write(("{" + (retry ? RETRY_PROBLEM : "") + "\"results\":[").getBytes(StandardCharsets.UTF_8));
        Map<Long, byte[]> spelled = new HashMap<>();
        long lastKind = -1;
        byte[] text = {};
        for (int i = 0; i < verdicts.size(); i++) {
            int index = i;
            long kind = (long) verdicts.minute(i) << Byte.SIZE
                    | verdicts.verdict(i).code() << 1
                    | (verdicts.mayHaveCounted(i) ? 1 : 0);
            if (verdicts.verdict(i) == Verdict.INVALID) {
                text = spell(verdicts, i);
            } else if (kind != lastKind) {
                text = spelled.computeIfAbsent(kind, _ -> spell(verdicts, index));
            }
            lastKind = kind;
            int skippedComma = i == 0 ? 1 : 0;
            reply.write(text, skippedComma, text.length - skippedComma);
        }
        reply.write("]}\n".getBytes(StandardCharsets.UTF_8));
    }

    /** With a comma in front. */
    private static byte[] spell(Verdicts verdicts, int index) {
        Verdict verdict = verdicts.verdict(index);
        String minute = verdict.acknowledged() ? Minutes.format(verdicts.minute(index)) : null;
        return new ByteWriter()
                .writeByte(',')
                .writeRaw(Json.write(
                        new Result(verdict.status(), minute, verdicts.reason(index), verdicts.mayHaveCounted(index))))
                .toByteArray();
    }
}
