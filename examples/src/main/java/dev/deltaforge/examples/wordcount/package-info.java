/** The smallest useful job. */
package dev.deltaforge.examples.wordcount;
