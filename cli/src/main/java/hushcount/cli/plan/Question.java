package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * What a customer wants of an hourly or daily rollup: one key's total over some days, to within a share of the truth.
 *
 * @param fields the rollup's, perhaps without those of its filter
 * @param events the key's raw events in a day
 */
record Question(List<String> fields, double events, int days, double within) {
    /** Whether its rollup has estimates, and so needs a table of kept shares. */
    boolean isEstimatedIn(Parameters given) {
        return given.estimation().enabled()
                && given.keys().get(keyIndexIn(given)).rule().publishing() == Publishing.DAILY;
    }

    static final class Converter implements ITypeConverter<Question> {
        private static final Pattern FORM =
                Pattern.compile("([^:]+):([^:]+):([1-9][0-9]{0,2})d:([1-9][0-9]?(?:\\.[0-9]+)?)%");

        @Override
        public Question convert(String text) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw new TypeConversionException(
                        "'" + text + "' is not ROLLUP:EVENTS:DAYS:ERROR, such as artist:20k:7d:10%");
            }
            return new Question(
                    List.of(parts.group(1).split(",", -1)),
                    new Amounts.Quantity().convert(parts.group(2)),
                    Integer.parseInt(parts.group(3)),
                    Double.parseDouble(parts.group(4)) / 100);
        }
    }

    String name() {
        return String.join(",", fields);
    }

    int keyIndexIn(Parameters parameters) {
        List<KeySpec> keys = parameters.keys();
        return IntStream.range(1, keys.size())
                .filter(index -> keys.get(index).standsAlone() && isAbout(keys.get(index)))
                .findFirst()
                .orElseThrow(() -> Failure.misuse("--config has no hourly or daily rollup by " + name()
                        + ". Add one with any share and caps; docs/guides/keys.md has an example"));
    }

    private boolean isAbout(KeySpec rollup) {
        return Stream.concat(fields.stream(), rollup.rule().where().keySet().stream())
                .collect(Collectors.toSet())
                .equals(Set.copyOf(rollup.fields()));
    }
}
