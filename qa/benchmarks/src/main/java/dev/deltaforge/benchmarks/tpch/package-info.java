/** Narrow rows: some queries of TPC-H, built from Parquet, refreshed, and checked by DuckDB. */
package dev.deltaforge.benchmarks.tpch;
