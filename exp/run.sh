# run.sh SECONDS STEP...: each call takes the next step. Nothing runs later than SECONDS after the build began.
side=$PWD; cd ../candidate
end=$(( $(cat /tmp/t0) + $1 )); n=$(( $(cat /tmp/e/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/e/n; shift; step=${!n}
left() { local l=$((end - $(date +%s))); echo $((l > $1 ? $1 : l < 1 ? 1 : l)); }
echo "$step of ${side##*/} at $(( $(date +%s) - $(cat /tmp/t0) )) s"
[ $(left 100) -gt 60 ] || { echo skipped; exit; }
ticks() { local f=/tmp/c$n; timeout -k 5 $(left $1) qa/benchmarks/run ticks --home $side --folder $f "${@:2}" >/tmp/e/o$n 2>/tmp/e/e$n; rc=$?
  [ $rc = 0 ] || { tail -n 3 /tmp/e/e$n | cut -c1-150; timeout 40 $side/deltaforge cluster down $f/cluster >/dev/null 2>&1; }; rm -rf $f
  tail -n +3 /tmp/e/o$n | sed 's/| //; s/ |//g; s/of which //'; echo seen $(grep -o 'seen after [0-9.]*' /tmp/e/e$n | cut -c12- | head -100); echo rc $rc; }
sql() { (timeout -k 5 $(left 420) taskset -c $1 qa/benchmarks/run sql "${@:3}" 2>&1; echo rc $?) | grep -v step,wall | sed 's/Logs.*//' | cut -c1-200 | tail -n 11 > /tmp/e/s$n-$2; }
lake() { (cat /tmp/e/made; timeout -k 5 $(left 300) taskset -c $1 python3 exp/lake.py ./deltaforge /tmp/lake $2 2>&1) | tail -n 8 | cut -c1-300 > /tmp/e/s$n-lake$1; }
case $step in
  t) ticks 400 --seed $((9100 + (n + 1) / 2)) ;;
  z) ticks 700 --seed 9200 --ticks 5 --reads 0 --failures zone_lost --trials 5 --recovery 1 ;;
  s) sql 0-7 a & sql 8-15 b & sql 16-23 c & lake 24-31 3 & wait; tail -n 12 /tmp/e/s$n-* ;;
  o) i=0; for c in 0-7 8-15 16-23; do ONE_MODULE=1 sql $c $((i++)) --shares 0.0004 & i=$((i+1)); done; wait; tail -n 12 /tmp/e/s$n-* ;;
esac
