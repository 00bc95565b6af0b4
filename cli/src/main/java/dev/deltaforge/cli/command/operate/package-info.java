/** The commands that make a store, serve it and look after it. */
package dev.deltaforge.cli.command.operate;
