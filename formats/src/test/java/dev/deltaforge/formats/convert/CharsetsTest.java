package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CharsetsTest {
  private static final Charset KOI8 = Charset.forName("koi8-r");

  @ParameterizedTest
  @CsvSource({
    "gb2312, d6ece946bbf9c55f9eb3, 朱镕基臺灣",
    "x-gbk, d6d0b9fa95328236, 中国𠀀",
    "Shift_JIS, eee0938789ae8e52ed95, 髙島屋山﨑",
    "euc-kr, 8c63bee4b2e1, 똠얌꿍",
    "ks_c_5601-1987, c7d1b1b9, 한국",
    "big5, adbbb4e49def, 香港嘅",
    "euc-jp, c6fccbdcb8ec, 日本語",
    "iso-2022-jp, 1b2442467c4b5c386c1b2842, 日本語",
    "iso-8859-8-i, f9ece5ed, שלום",
    "iso-8859-9, 9a6b6f6461, škoda",
    "us-ascii, 9c7576726580, œuvre€",
    "tis-620, e4b7c285, ไทย…",
    "latin6, bfbbff, ŋŧĸ",
    "iso-8859-14, f0fea2, ŵŷḃ",
    "koi8-u, a7d6c1cb, їжак",
    "x-cp1251, eff0e8e2e5f2, привет",
    "mac, 6361668e, café",
    "utf-16, 7c01f30042017700, żółw",
    "unicodefffe, 017c00f301420077, żółw",
    "koi8-u, aebe, ўЎ",
    "iso-2022-kr, 4142, \uFFFD",
    "x-user-defined, 4180, A\uF780"
  })
  void aLabelMeansWhatItDoesInBrowsers(String label, String hex, String text) {
    assertThat(decode(HexFormat.of().parseHex(hex), "text/html; charset=" + label)).isEqualTo(text);
  }

  @Test
  void everyEncodingDecodesAnyBytes() throws IOException {
    Properties table = new Properties();
    try (InputStream in = getClass().getResourceAsStream("encoding-labels.properties")) {
      table.load(in);
    }
    byte[] noise = new byte[10_000];
    new Random(1).nextBytes(noise);

    assertThat(table.stringPropertyNames())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(new WebEncoding(name).toUtf8(noise, 0)).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"gbk", "big5", "euc-jp", "shift_jis", "euc-kr"})
  void halfACharacterDoesNotSwallowTheMarkupAfterIt(String label) {
    byte[] page = {(byte) 0xE0, '"', '>', (byte) 0xE0, '<'};

    assertThat(decode(page, "text/html; charset=" + label)).isEqualTo("\uFFFD\">\uFFFD<");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<META CHARSET = ' KOI8-R '>",
        "<meta/charset=koi8-r>",
        "<meta content='text/html; charset=koi8-r' http-equiv=Content-Type>",
        "<meta charset=koi8-r charset=latin1><meta charset=latin1>",
        "<meta charset=unknown><meta charset=koi8-r>",
        "<!-- > <meta charset=latin1> --><meta charset=koi8-r>",
        "<!--><meta charset=koi8-r><!-- -->",
        "<meta name=description content='set charset=latin1'><meta charset=koi8-r>",
        "<a title='> <meta charset=latin1>'><meta charset=koi8-r>",
        "<script>'<meta charset=latin1>'</SCRIPT><meta charset=koi8-r>",
        "<script>if (a<b) c = '</script><meta charset=koi8-r>"
      })
  void theFirstRealMetaCountsHoweverLateItComes(String markup) {
    for (String before : List.of("", "<!DOCTYPE html><style>" + "p{}".repeat(9000) + "</style>")) {
      String page = before + markup + "привет";
      assertThat(decode(page.getBytes(KOI8), "text/html")).isEqualTo(page);
    }
  }

  @Test
  void aMetaInAScriptCountsOnlyWithinThePrescan() {
    String page = "<script>'<meta charset=koi8-r>'</script>привет";

    assertThat(decode(page.getBytes(KOI8), "text/html")).isEqualTo(page);
    assertThat(decode((" ".repeat(1024) + page).getBytes(UTF_8), "text/html")).endsWith(page);
  }

  @Test
  void theMarkBeatsTheHeaderAndThatBeatsThePage() {
    String page = "<meta charset=latin1>привет";
    for (Charset marked : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      assertThat(decode(("\uFEFF" + page).getBytes(marked), "text/html; charset=gbk"))
          .isEqualTo(page);
    }
    assertThat(decode(page.getBytes(KOI8), "text/html;charset=\"koi8-r\"")).isEqualTo(page);
  }

  @Test
  void aPageThatCallsItselfUtf16InAsciiIsUtf8() {
    String page = "<meta charset=utf-16>привет";

    assertThat(decode(page.getBytes(UTF_8), "text/html")).isEqualTo(page);
  }

  @Test
  void anXmlDeclarationComesAfterTheMetaExceptInXhtml() {
    String page = "<?xml version='1.0' encoding='koi8-r'?>привет";
    String both = page + "<meta charset=utf-8>";

    assertThat(decode(page.getBytes(KOI8), "text/html")).isEqualTo(page);
    assertThat(decode(page.getBytes(UTF_16LE), "text/html")).isEqualTo(page);
    assertThat(decode(both.getBytes(UTF_8), "text/html")).isEqualTo(both);
    assertThat(decode(both.getBytes(KOI8), "application/xhtml+xml")).isEqualTo(both);
  }

  @Test
  void aPageThatNamesNoEncodingIsUtf8IfMostOfItIsAndElseWindows1252() {
    byte[] cut = Arrays.copyOf("привет".getBytes(UTF_8), 11);

    assertThat(decode("naïve œuvre".getBytes(Charset.forName("cp1252")), "text/html"))
        .isEqualTo("naïve œuvre");
    assertThat(decode(cut, "text/html")).isEqualTo("приве\uFFFD");
    assertThat(decode("caf\uFFFD".getBytes(UTF_8), "text/html")).isEqualTo("caf\uFFFD");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text/html; charset=MS949             | <p>                                        | MS949
          text/html; charset=koi8-r, text/html | <p>                                        | koi8-r
          text/html; charset=none              | <meta content="text/html; charset=koi8-r"> | koi8-r
          text/html; charset=utf-32            | <meta charset=koi8-r/>                     | koi8-r
          """)
  void aSloppyDeclarationCountsOnlyIfThePageIsNotUtf8(String header, String markup, String actual) {
    String page = markup + "привет";

    assertThat(decode(page.getBytes(Charset.forName(actual)), header)).isEqualTo(page);
    assertThat(decode(page.getBytes(UTF_8), header)).isEqualTo(page);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          windows-1251 | Это обычная русская страница о погоде в Москве.
          windows-1251 | Съешь же ещё этих мягких французских булок, да выпей чаю. Это обычная страница на русском языке.
          koi8-r       | Это обычная русская страница о погоде в Москве.
          GBK          | 这是一个关于北京天气的普通中文网页，没有说明它的编码。
          Shift_JIS    | これは東京の天気についての普通の日本語のページです。
          EUC-KR       | 이것은 서울의 날씨에 대한 평범한 한국어 페이지입니다.
          windows-1252 | As informações e as previsões não são más, e a população está à espera.
          """)
  void anUndeclaredPageInAnotherScriptIsRecognised(String actual, String sentence) {
    String page = "<p>" + sentence.repeat(20);

    assertThat(decode(page.getBytes(Charset.forName(actual)), "text/html")).isEqualTo(page);
  }

  @Test
  void big5HasTheLettersThatJavaLacks() {
    // In the middle, the second byte of one pair and the ASCII after it look like such a letter.
    byte[] page = HexFormat.of().parseHex("8862a4a4a4886288a5a4");

    assertThat(decode(page, "text/html; charset=big5"))
        .isEqualTo("\u00CA\u0304中\uFFFDb\u00EA\u030C\uFFFD");
  }

  @Test
  void aPageMayEndAnywhereAndAnUnfinishedMetaDoesNotCount() {
    byte[] page =
        "я<!-- a --></b c=d><title>e</title><meta f g='h' charset=\"koi8-r\"".getBytes(UTF_8);
    for (int length = 2; length <= page.length; length++) {
      assertThat(decode(Arrays.copyOf(page, length), "text/html")).startsWith("я");
    }
  }

  private static String decode(byte[] page, String contentType) {
    return new String(Charsets.toUtf8(page, List.of(contentType), contentType, List.of()), UTF_8);
  }
}
