/** Settings that switch parts of the plug-in off, so that each can be measured by itself. */
package dev.deltaforge.shuffle.switches;
