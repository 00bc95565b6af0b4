/** A job far from the web: two inputs, a join, exact money and a top-k. */
package dev.deltaforge.examples.orders;
