/** What a user would pick instead: {@code webindex} as a tuned full rerun on Spark SQL. */
package dev.deltaforge.benchmarks.baseline;
