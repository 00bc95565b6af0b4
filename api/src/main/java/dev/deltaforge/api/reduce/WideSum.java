package dev.deltaforge.api.reduce;

import java.math.BigInteger;

/**
 * A sum of longs in 128 bits, which is {@code low + carry * 2^64}. Rows are counted in 64 bits, so
 * a total is exact whatever the order of its terms. The engine uses it, and jobs do not need it.
 */
public record WideSum(long low, long carry) {
  public static final WideSum ZERO = new WideSum(0, 0);

  /** Adds another sum. */
  public WideSum plus(WideSum other) {
    return plus(other.low, other.carry, 1);
  }

  /** Adds so many copies of the sum with these parts. */
  public WideSum plus(long otherLow, long otherCarry, long copies) {
    long product = otherLow * copies;
    long sum = low + product;
    long ofProduct = Math.multiplyHigh(otherLow, copies) - (product >> 63);
    long ofSum = ((low ^ sum) & (product ^ sum)) < 0 ? Long.signum(product) : 0;
    return new WideSum(sum, carry + otherCarry * copies + ofProduct + ofSum);
  }

  /** Returns what adds up to zero with this sum. */
  public WideSum negate() {
    return ZERO.plus(low, carry, -1);
  }

  /** Returns the sum, or throws if it does not fit. */
  public long toLong() {
    if (carry != 0) {
      throw new ArithmeticException(
          "The sum %s does not fit a long. Correct the rows, or use Reducers.decimalSum"
              .formatted(BigInteger.valueOf(carry).shiftLeft(64).add(BigInteger.valueOf(low))));
    }
    return low;
  }
}
