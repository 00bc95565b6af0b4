# An export replaced a link that led nowhere

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** With `DIR/TABLE` a link to a disk that was not mounted, the export deleted the link and wrote to the disk of DIR.

**Cause.** The link listed as an empty folder.

**Fix.** The export is refused, also if the link leads to an empty folder, as a mount point is.

**Test.** `ExportTest.anExportDoesNotReplaceALinkToAFolderThatIsAway`.

**Cost.** None.
