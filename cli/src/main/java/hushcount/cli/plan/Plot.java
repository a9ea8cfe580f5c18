package hushcount.cli.plan;

import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A line chart as inline SVG. Its texts are the program's own, and are not escaped. */
record Plot(String title, String caption, Axis x, Axis y, List<Line> lines) {
    private static final int WIDTH = 480;
    private static final int HEIGHT = 250;
    private static final int LEFT = 56;
    private static final int RIGHT = WIDTH - 22;
    private static final int TOP = 10;
    private static final int BOTTOM = HEIGHT - 26;

    record Point(double x, double y) {}

    /** The style is a class of the page's style sheet. */
    record Line(String name, String style, List<Point> points) {}

    /** It reaches from the first tick to the last. */
    record Axis(List<Double> ticks, DoubleUnaryOperator scale, DoubleFunction<String> label) {
        /** From zero to a round number at or above the largest value. */
        static Axis upTo(double largest, DoubleFunction<String> label) {
            double power = Math.pow(10, Math.floor(Math.log10(largest / 4)));
            double step =
                    power * (largest <= 5 * power ? 1 : largest <= 10 * power ? 2 : largest <= 25 * power ? 5 : 10);
            return new Axis(
                    IntStream.rangeClosed(0, (int) Math.ceil(largest / step))
                            .mapToObj(tick -> tick * step)
                            .toList(),
                    value -> value,
                    label);
        }

        private double place(double value, int from, int to) {
            double first = scale.applyAsDouble(ticks.getFirst());
            double span = scale.applyAsDouble(ticks.getLast()) - first;
            return from + (to - from) * (scale.applyAsDouble(value) - first) / span;
        }
    }

    String html() {
        StringBuilder html = new StringBuilder("<figure><h3>" + title + "</h3><p class=\"legend\">");
        lines.forEach(line -> html.append(format("<span class=\"%s\">%s</span>", line.style, line.name)));
        html.append(format("</p><svg viewBox=\"0 0 %d %d\" role=\"img\" aria-label=\"%s\">", WIDTH, HEIGHT, title));
        for (double tick : y.ticks) {
            double at = y.place(tick, BOTTOM, TOP);
            html.append(format("<path class=\"grid\" d=\"M%d %.1fH%d\"/>", LEFT, at, RIGHT));
            html.append(text(LEFT - 6, at + 4, "end", y.label.apply(tick)));
        }
        x.ticks.forEach(
                tick -> html.append(text(x.place(tick, LEFT, RIGHT), HEIGHT - 8, "middle", x.label.apply(tick))));
        for (Line line : lines) {
            String points = line.points.stream()
                    .map(point -> format("%.1f,%.1f", x.place(point.x, LEFT, RIGHT), y.place(point.y, BOTTOM, TOP)))
                    .collect(Collectors.joining(" "));
            html.append(format("<polyline class=\"%s\" points=\"%s\"/>", line.style, points));
        }
        return html + "</svg><figcaption>" + caption + "</figcaption></figure>\n";
    }

    private static String text(double left, double top, String anchor, String text) {
        return format("<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\">%s</text>", left, top, anchor, text);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
