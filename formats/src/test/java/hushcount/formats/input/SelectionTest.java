package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Conditions, fallbacks and arrays, with which a mixed source needs no job in front. */
class SelectionTest {
    private static final Condition PLAYED = Condition.oneOf("event", List.of("Song Played", "Song Saved"));

    /** An @ stands for a time, and ' for a double quote. */
    private static List<String> read(String track, String text, Condition... conditions) throws IOException {
        EventLayout layout = new EventLayout(
                List.of("track"),
                Map.of("user", List.of("userId", "anonymousId"), "track", List.of(track)),
                List.of(conditions),
                TimeFormat.fromOptions(null, null, null),
                false);
        byte[] bytes =
                text.replace("@", "2026-03-06T05:00:07Z").replace('\'', '"').getBytes(UTF_8);
        EventReader reader = EventReader.open(new ByteArrayInputStream(bytes), null, layout);
        List<String> read = new ArrayList<>();
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            read.add(
                    event.isSkipped()
                            ? "skipped"
                            : event.problem() != null ? event.problem() : event.user() + " " + event.field(0));
        }
        return read;
    }

    @Test
    void onlyAnAbsentValueFallsBack() throws IOException {
        assertThat(read("track", """
                {'userId':'u','anonymousId':{},'track':'t','time':'@'}
                {'userId':null,'anonymousId':'a','track':'t','time':'@'}
                {'userId':'','anonymousId':'a','track':'t','time':'@'}
                {'anonymousId':'a','track':'t','time':'@'}
                {'userId':1.5,'anonymousId':'a','track':'t','time':'@'}
                {'userId':null,'track':'t','time':'@'}
                """))
                .containsExactly(
                        "u t",
                        "a t",
                        "a t",
                        "a t",
                        "line 5: \"userId\" must be text or an integer",
                        "line 6: \"userId\" is null");
    }

    @Test
    void aRecordThatFailsAConditionIsSkippedWhateverItLacks() throws IOException {
        assertThat(read("track", """
                {'event':'Song Played','userId':'u','track':'t','time':'@','bot':false}
                {'event':'Song Saved','userId':'u','track':'t','time':'@'}
                {'event':'Song Played','userId':'u','track':'t','time':'@','bot':true}
                {'event':'Song Shared','userId':'u','track':'t','time':'@'}
                {'type':'identify','userId':[]}
                {'event':'Song Played','userId':'u','track':true,'time':'@'}
                {'event':['Song Played'],'userId':'u','track':'t','time':'@'}
                {'event':'Song Shared'
                """, PLAYED, Condition.noneOf("bot", List.of("true"))))
                .containsExactly(
                        "u t",
                        "u t",
                        "skipped",
                        "skipped",
                        "skipped",
                        "line 6: \"track\" must be text or an integer",
                        "line 7: \"event\" must be text or an integer",
                        "line 8: malformed JSON: the event ends before its closing brace");
    }

    @Test
    void aNumberReachesIntoAnArray() throws IOException {
        assertThat(read("contexts.1.id", """
                {'userId':'u','contexts':[{'id':'x'},{'id':'t'},{'id':'y'}],'time':'@'}
                {'userId':'u','contexts':[{'id':'x'}],'time':'@'}
                """))
                .satisfiesExactly(
                        first -> assertThat(first).isEqualTo("u t"),
                        second -> assertThat(second).contains("\"contexts.1.id\" is missing"));
    }

    @Test
    void aSpreadsheetIsSelectedAlikeAndItsLaterHeaderIsNoSkippedRecord() throws IOException {
        assertThat(read("track", """
                event,userId,anonymousId,track,time
                Song Played,,a,t,@
                Song Shared,u,a,,@
                track,time,event,userId,anonymousId
                s,@,Song Played,u,a
                """, PLAYED)).containsExactly("a t", "skipped", "u s");
    }
}
