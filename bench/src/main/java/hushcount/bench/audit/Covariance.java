package hushcount.bench.audit;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import java.util.function.ToDoubleBiFunction;

/** The covariance of a key's noise over its releases, from the standard deviations that analysts are told. */
final class Covariance {
    /** Its Cholesky factor, by row. */
    private final double[][] lower;

    /** Of the main key. */
    Covariance(Calibration calibration) {
        this(Minutes.PER_DAY, (row, column) -> {
            double ofChange = column.equals(row) ? 0 : calibration.stddevOfChange(0, column, row);
            return (Math.pow(calibration.stddev(0, row), 2)
                            + Math.pow(calibration.stddev(0, column), 2)
                            - ofChange * ofChange)
                    / 2;
        });
    }

    Covariance(int releases, ToDoubleBiFunction<Integer, Integer> ofPair) {
        lower = new double[releases][];
        for (int row = 0; row < releases; row++) {
            lower[row] = new double[row + 1];
            for (int column = 0; column <= row; column++) {
                double rest = ofPair.applyAsDouble(row, column) - dot(lower[row], lower[column], column);
                lower[row][column] = column == row ? Math.sqrt(rest) : rest / lower[column][column];
            }
        }
    }

    /** The inverse of the covariance, times the vector. */
    double[] solve(double[] vector) {
        double[] x = vector.clone();
        for (int row = 0; row < lower.length; row++) {
            x[row] = (x[row] - dot(lower[row], x, row)) / lower[row][row];
        }
        for (int row = lower.length - 1; row >= 0; row--) {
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
