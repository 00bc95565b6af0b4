package dev.deltaforge.engine.task;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * How a cluster makes its small runs.
 *
 * @param recordBudget the CPU time for one input record
 * @param workers how many take part, unless the store's size is to decide
 * @param bytesAShard a run that maps more goes to Spark, unless the gain in cores is to decide
 * @param gridAbove among more workers, blocks take two hops
 */
public record SmallRuns(
    Duration recordBudget,
    OptionalInt workers,
    OptionalLong bytesAShard,
    int gridAbove,
    FaultInjection faults) {}
