package dev.deltaforge.formats.convert;

import static org.apache.parquet.format.Encoding.PLAIN;
import static org.apache.parquet.format.Encoding.RLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetHeadersTest {
  private final PageHeader header = new PageHeader(PageType.DATA_PAGE, 0, 0);
  private final DataPageHeader first = new DataPageHeader(1, PLAIN, RLE, RLE);
  private final Statistics statistics = new Statistics().setMax_value(new byte[8]);

  @TempDir Path folder;

  @Test
  void aPageOfTwoKindsIsRefused() {
    header.setData_page_header(first).setDictionary_page_header(new DictionaryPageHeader(0, PLAIN));

    assertThatThrownBy(this::readBack).hasMessage("a page is corrupt");
  }

  @Test
  void theStatisticsOfAFirstVersionAreNotKept() throws IOException {
    header.setData_page_header(first.setStatistics(statistics));

    assertThat(readBack().getData_page_header().isSetStatistics()).isFalse();
  }

  @Test
  void theStatisticsOfASecondVersionAreNotKept() throws IOException {
    header.setData_page_header_v2(
        new DataPageHeaderV2(1, 0, 1, PLAIN, 0, 0).setStatistics(statistics));

    assertThat(readBack().getData_page_header_v2().isSetStatistics()).isFalse();
  }

  private PageHeader readBack() throws IOException {
    Path path = folder.resolve("page");
    try (var out = Files.newOutputStream(path)) {
      Util.writePageHeader(header, out);
    }
    try (var file = Files.newByteChannel(path)) {
      return ParquetHeaders.page(file);
    }
  }
}
