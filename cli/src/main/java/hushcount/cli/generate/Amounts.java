package hushcount.cli.generate;

import hushcount.generator.Pace;
import hushcount.generator.Shape;
import hushcount.generator.load.Share;
import hushcount.server.settings.Durations;
import java.time.Duration;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How the options that describe traffic are typed. */
public final class Amounts {
    private static final Pattern NUMBER = Pattern.compile("(\\d+(?:\\.\\d+)?(?:e\\d+)?)([km]?)");
    private static final Pattern PRODUCER = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

    private Amounts() {}

    /** A positive number, such as 2500, 40k or 1.5M. */
    public static final class Quantity implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            Matcher parts = NUMBER.matcher(text.strip().replace("_", "").toLowerCase(Locale.ROOT));
            if (!parts.matches() || Double.parseDouble(parts.group(1)) == 0) {
                throw refusal(text, "a positive number, such as 2500, 40k or 1.5M");
            }
            return Double.parseDouble(parts.group(1))
                    * switch (parts.group(2)) {
                        case "k" -> 1e3;
                        case "m" -> 1e6;
                        default -> 1;
                    };
        }
    }

    public static final class Length implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Durations.parse(text.strip())
                    .filter(Duration::isPositive)
                    .orElseThrow(() -> refusal(text, "a length of time, such as 30s, 5m or 24h"));
        }
    }

    public static final class ShapeName implements ITypeConverter<Shape> {
        @Override
        public Shape convert(String text) {
            Shape shape = Shape.NAMED.get(text.toLowerCase(Locale.ROOT));
            if (shape == null) {
                throw refusal(text, "one of " + String.join(", ", new TreeSet<>(Shape.NAMED.keySet())));
            }
            return shape;
        }
    }

    public static final class Stage implements ITypeConverter<Pace.Stage> {
        @Override
        public Pace.Stage convert(String text) {
            String[] parts = text.split(":", -1);
            if (parts.length != 2) {
                throw refusal(text, "a rate and a length of time, such as 1.5M:5m");
            }
            try {
                return new Pace.Stage(new Quantity().convert(parts[0]), new Length().convert(parts[1]));
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    public static final class Producer implements ITypeConverter<Share> {
        @Override
        public Share convert(String text) {
            Matcher parts = PRODUCER.matcher(text.strip());
            if (!parts.matches() || Integer.parseInt(parts.group(1)) >= Integer.parseInt(parts.group(2))) {
                throw refusal(text, "I/N with I from 0 to N - 1, such as 0/4");
            }
            return new Share(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
        }
    }

    private static TypeConversionException refusal(String text, String wanted) {
        return new TypeConversionException("'" + text + "' is not " + wanted);
    }
}
