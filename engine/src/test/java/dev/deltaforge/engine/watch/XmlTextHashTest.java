package dev.deltaforge.engine.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class XmlTextHashTest {
  @ParameterizedTest
  @ValueSource(strings = {"<!-- # --><a/>", "<?xml version='1.0'?><a><!--># - --></a>"})
  void aCommentDoesNotCount(String text) throws IOException {
    assertThat(hashOf(text.replace("#", "1"))).isEqualTo(hashOf(text.replace("#", "22")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!----><a>#</a><!-- -->",
        "<a><![CDATA[<!-- # -->]]></a>",
        "<?note <!-- ?><a>#</a><!-- -->",
        "<!DOCTYPE a [<!ENTITY open '<!--'>]><a>#</a><!-- -->"
      })
  void allElseDoes(String text) throws IOException {
    assertThat(hashOf(text.replace("#", "1"))).isNotEqualTo(hashOf(text.replace("#", "2")));
  }

  private static long hashOf(String text) throws IOException {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    CompiledXml.hashed(new StringReader(text), hash).transferTo(Writer.nullWriter());
    return hash.getAsLong();
  }
}
