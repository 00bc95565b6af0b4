/** The adapter for YARN. It needs only the public client of Hadoop that every Spark has. */
package dev.deltaforge.yarn;
