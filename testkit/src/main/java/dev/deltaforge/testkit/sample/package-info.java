/** Draws values of a job's types at random, and shrinks those that show a fault. */
package dev.deltaforge.testkit.sample;
