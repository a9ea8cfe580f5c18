package hushcount.server.http;

import hushcount.formats.input.CsvHabit;
import hushcount.server.admin.Refusal;
import java.util.Set;

/** The parameter {@code csv} of a request whose body may be CSV. */
final class CsvHabits {
    private CsvHabits() {}

    static Set<CsvHabit> of(Query query) {
        try {
            return CsvHabit.parse(query.option("csv"));
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, "In csv, " + e.getMessage() + ".");
        }
    }
}
