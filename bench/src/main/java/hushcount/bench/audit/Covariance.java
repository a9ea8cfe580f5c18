package hushcount.bench.audit;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import java.util.stream.IntStream;

/** The covariance of the main key's noise over a day, from the standard deviations that analysts are told. */
final class Covariance {
    private static final int SIZE = Minutes.PER_DAY;

    /** Its Cholesky factor, by row. */
    private final double[][] lower = new double[SIZE][];

    Covariance(Calibration calibration) {
        double[] variances = IntStream.range(0, SIZE)
                .mapToDouble(minute -> Math.pow(calibration.stddev(0, minute), 2))
                .toArray();
        for (int row = 0; row < SIZE; row++) {
            lower[row] = new double[row + 1];
            for (int column = 0; column <= row; column++) {
                double ofChange = column == row ? 0 : calibration.stddevOfChange(0, column, row);
                double rest = (variances[row] + variances[column] - ofChange * ofChange) / 2
                        - dot(lower[row], lower[column], column);
                lower[row][column] = column == row ? Math.sqrt(rest) : rest / lower[column][column];
            }
        }
    }

    /** The inverse of the covariance, times the vector. */
    double[] solve(double[] vector) {
        double[] x = vector.clone();
        for (int row = 0; row < SIZE; row++) {
            x[row] = (x[row] - dot(lower[row], x, row)) / lower[row][row];
        }
        for (int row = SIZE - 1; row >= 0; row--) {
            x[row] /= lower[row][row];
            for (int column = 0; column < row; column++) {
                x[column] -= lower[row][column] * x[row];
            }
        }
        return x;
    }

    static double dot(double[] first, double[] second, int length) {
        double sum = 0;
        for (int i = 0; i < length; i++) {
            sum += first[i] * second[i];
        }
        return sum;
    }
}
