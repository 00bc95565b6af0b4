/** What commands act on: a store that this process opens itself, or the servers of one. */
package dev.deltaforge.cli.access;
