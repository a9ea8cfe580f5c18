package hushcount.server.ledger.slot;

import hushcount.privacy.admission.Admission;
import hushcount.wire.Verdict;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;

/**
 * All that judging one event shows.
 *
 * @param reserved the calls that the sink of reserved keys took
 */
record Outcome(Verdict verdict, int countedKeys, List<String> reserved, boolean hasEffect) {
    /** A sink that notes each call with its arguments. */
    static Admission.Sink noting(List<String> calls) {
        return (Admission.Sink) Proxy.newProxyInstance(
                Outcome.class.getClassLoader(), new Class<?>[] {Admission.Sink.class}, (_, method, arguments) -> {
                    calls.add(method.getName() + Arrays.toString(arguments));
                    return null;
                });
    }
}
