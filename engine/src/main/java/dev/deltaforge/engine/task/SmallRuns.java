package dev.deltaforge.engine.task;

import java.time.Duration;
import java.util.OptionalInt;

/**
 * How a cluster makes its small runs.
 *
 * @param recordBudget the CPU time for one input record
 * @param workers how many take part, unless the store's size is to decide
 * @param bytesAShard a run that maps more goes to the other workers too, if there are any
 * @param gridAbove among more workers, blocks take two hops
 */
public record SmallRuns(
    Duration recordBudget,
    OptionalInt workers,
    long bytesAShard,
    int gridAbove,
    FaultInjection faults) {}
