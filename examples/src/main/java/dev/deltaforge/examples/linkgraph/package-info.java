/** A job on the parsed pages of {@code webindex}, with a loop in each of its modules. */
package dev.deltaforge.examples.linkgraph;
