package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Mode;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TpchTest {
  @Test
  void allQueriesEqualDuckDbAfterInsertsEditsAndDeletes(@TempDir Path folder) throws Exception {
    try (var store = new SqlStore(folder);
        var duck = new Duck()) {
      var tpch = new Tpch(duck, Boolean.getBoolean("allSeeds") ? 0.1 : 0.01, folder);
      store.deploy(tpch.job());
      Set<String> withRows = new HashSet<>();
      for (int round = 0; round < 4; round++) {
        tpch.change(round, 20);
        for (var table : Tpch.KEYS.entrySet()) {
          duck.send(table.getKey(), table.getValue(), store);
        }
        assertThat(store.run(Mode.INCREMENTAL).mode())
            .isEqualTo(round == 0 ? Mode.FULL : Mode.INCREMENTAL);
        var tables = store.tables();
        for (var query : tpch.queries.entrySet()) {
          assertThat(Duck.shown(tables.get(query.getKey())))
              .as("%s in round %d", query.getKey(), round)
              .isEqualTo(duck.answer(query.getValue()));
          if (!tables.get(query.getKey()).isEmpty()) {
            withRows.add(query.getKey());
          }
        }
      }
      assertThat(withRows).hasSize(22);
    }
  }
}
