package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Verdicts keep one minute for all until a second one comes, which must never show. */
class VerdictsTest {
    private record Given(Verdict verdict, int minute, boolean mayHaveCounted) {}

    @Test
    void verdictsOfSeveralShardsSurviveTheWireAndScattering() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            int shards = random.nextInt(1, 4);
            int each = random.nextInt(30);
            Verdicts whole = new Verdicts(shards * each);
            Given[] expected = new Given[whole.size()];
            for (int shard = 0; shard < shards; shard++) {
                int first = shard;
                int[] places =
                        IntStream.range(0, each).map(i -> first + i * shards).toArray();
                List<Given> given = draw(random, each);
                IntStream.range(0, each).forEach(i -> expected[places[i]] = given.get(i));

                assertThat(whole.scatter(places, throughTheWire(given), 0))
                        .isEqualTo(given.stream()
                                .filter(one -> one.verdict == Verdict.RETRY)
                                .count());
            }
            assertThat(IntStream.range(0, whole.size())
                            .mapToObj(i -> new Given(whole.verdict(i), whole.minute(i), whole.mayHaveCounted(i))))
                    .containsExactly(expected);
        }
    }

    private static List<Given> draw(Random random, int count) {
        int usualMinute = 29_000_000 + random.nextInt(2);
        List<Given> drawn = new ArrayList<>();
        while (drawn.size() < count) {
            Verdict verdict = Verdict.of(random.nextInt(6));
            int minute = usualMinute - (random.nextInt(20) == 0 ? 5 : 0);
            drawn.add(new Given(
                    verdict, verdict.acknowledged() ? minute : 0, verdict == Verdict.LATE && random.nextInt(8) == 0));
        }
        return drawn;
    }

    private static Verdicts throughTheWire(List<Given> given) {
        Verdicts verdicts = new Verdicts(given.size());
        for (int i = 0; i < given.size(); i++) {
            verdicts.set(i, given.get(i).verdict, given.get(i).minute);
            if (given.get(i).mayHaveCounted) {
                verdicts.markMayHaveCounted(i);
            }
        }
        ByteWriter out = new ByteWriter();
        verdicts.writeTo(out);
        return Verdicts.read(new ByteReader(out.toByteArray()));
    }
}
