# Figures on the way to 0.4.0

These are the benchmarks' reports for development builds. [Figures, by release](figures-by-release.md) and [release 0.3.2](figures-of-release-0.3.2.md) have the earlier ones.

## The final figures

Commit 45d3d746 ran alone on a virtual machine with 32 AMD EPYC cores.

`bench app-server --against memcached,valkey --tls --quick --objects 300000` ran three times. The host was slightly busy in run 2, and busy in run 3.

```text
run                                         1            2            3
waits for host, s                        2.92        20.03       133.35

rangefence
queries_per_core_second              1713.861     1850.908     1811.111
queries_per_core_second_in_all       1017.138     1097.019     1037.273
query_p99_ms                            1.615        1.383        1.479
spell_query_p99_ms                      4.159        3.887        4.047
burst_query_p99_ms                      7.807        7.999       12.031
cold_start_query_p99_ms                63.999       33.023       78.847
worst_second_query_p99_ms               1.999        1.863        1.695
stale_reads                                 0            0            0
torn_queries                                0            0            0
errors                                      0            0            0
set_up_errors                               0            0            0
spell_errors                                0            0            0
burst_errors                                0            0            0
cold_start_errors                           0            0            0

memcached
queries_per_core_second              1276.224      1264.85     1202.404
queries_per_core_second_in_all       1276.224      1264.85     1202.404
query_p99_ms                            2.447        2.367        2.559
spell_query_p99_ms                      2.863        2.655        2.479
burst_query_p99_ms                      6.271        8.767       33.279
cold_start_query_p99_ms                18.943       27.647       23.423
worst_second_query_p99_ms               3.823        2.879        5.887
stale_reads                                 0            0            0
torn_queries                                1            2            1
errors                                      0            0            0
set_up_errors                               0            0            0
spell_errors                                0            0            0
burst_errors                                0            0            0
cold_start_errors                           0            0            0

valkey
queries_per_core_second              1159.211     1181.286     1080.671
queries_per_core_second_in_all       1159.211     1181.286     1080.671
query_p99_ms                            3.407        2.447        3.519
spell_query_p99_ms                      4.031        2.527        3.119
burst_query_p99_ms                    127.999       21.759      827.391
cold_start_query_p99_ms                24.063       18.815       13.503
worst_second_query_p99_ms               7.167        3.855       23.039
stale_reads                                 0            0            0
torn_queries                                0            0           92
errors                                      0            0            0
set_up_errors                               0            0            0
spell_errors                                0            0            0
burst_errors                                0            0            0
cold_start_errors                           0            0            0

valkey-tracking
queries_per_core_second              1732.258     1807.308     1778.327
queries_per_core_second_in_all       1732.258     1807.308     1778.327
query_p99_ms                            3.295        1.807        1.551
spell_query_p99_ms                      4.255        5.375        1.815
burst_query_p99_ms                     17.407       17.407       14.847
cold_start_query_p99_ms                34.047       33.023       54.527
worst_second_query_p99_ms              30.079       31.999        8.159
stale_reads                               229          387          320
torn_queries                                3            1            4
errors                                      0            0            0
set_up_errors                               0            0            0
spell_errors                                0            0            0
burst_errors                                0            0            0
cold_start_errors                           0            0            0
```

`bench WORKLOAD --against memcached-alike --rate 4000 --turns 3 --duration 30s --burst --seed 1` ran once for each workload. All errors came in loading and warm-up.
[A stall that lasts](a-stall-that-lasts.md) has the earlier figures, of e9763d41 on 16 cores.

```text
workload                                flash       revoke        crowd
waits for host, s                        0.74         0.68         0.46

rangefence
queries_per_core_second              2486.068     2957.526      3817.81
queries_per_core_second_in_all       1478.954     1849.509     2125.801
query_p99_ms                           14.335        2.735        1.287
worst_second_query_p99_ms              36.095       18.815        4.607
stale_reads                                 0            0            0
torn_queries                                0            0            0
errors                                    133           11            0
set_up_errors                             133           11            0

memcached-alike
queries_per_core_second              3201.978     4324.028     5444.226
queries_per_core_second_in_all       3201.978     4324.028     5444.226
query_p99_ms                            1.607        0.811        0.451
worst_second_query_p99_ms               6.367        2.255        1.903
stale_reads                                 0            0            0
torn_queries                                0            0            0
errors                                      0            0            0
set_up_errors                               0            0            0
```

## One busy client

`bench app-server --against memcached --tls --quick --objects 300000`, with the two commits in turn, alone on a virtual machine with 32 AMD EPYC cores. Nothing failed.
The host was busy in runs 2 and 6, so their tails may be too long. Even so, the burst's p99 of c0aa02b8 is worse in the quiet pair too.

```text
run                                      1        2        3        4        5        6
commit                            5fe57bb8 c0aa02b8 5fe57bb8 c0aa02b8 5fe57bb8 c0aa02b8
waits for host, s                     8.44   119.34     4.65     1.21     2.66    34.49

rangefence
queries_per_core_second            1359.25  1449.28  1779.65  1739.18  1456.71  1527.18
queries_per_core_second_in_all      837.34   795.41  1044.18   993.37   826.26   794.53
storage_cpu_ms_per_write              4.18     5.09     3.34     3.68     4.62     5.08
query_p99_ms                          2.08     2.51     1.25     1.58     2.66     2.43
query_p999_ms                         6.08     6.24      2.3     2.37     5.34     6.91
worst_second_query_p99_ms             2.62     3.34     1.41     2.02     4.86     5.76
spell_query_p99_ms                    6.91    12.42     3.95     4.05     7.78      8.1
spell_queries_per_core_second       940.31  1041.38  1293.58  1262.99  1079.39  1070.23
burst_query_p99_ms                   13.57    35.58     5.12     24.7   140.29   164.86
burst_queries_per_core_second      2044.51  2534.89  2267.39  2428.33  2388.04  2694.21
cold_start_query_p99_ms             544.77   107.52   309.25    83.97   374.78   292.86
cold_start_queries_per_core_second  574.14   595.55   677.77   785.98   635.77   558.84
stale_reads                              0        0        0        0        0        0
torn_queries                             0        0        0        0        0        0

memcached
queries_per_core_second            1138.86  1020.77  1298.51  1247.74  1112.42   1089.8
queries_per_core_second_in_all     1138.86  1020.77  1298.51  1247.74  1112.42   1089.8
query_p99_ms                          3.39     2.98     2.35     2.48     3.12     3.31
query_p999_ms                         9.09     11.9     5.63     7.36     8.13    12.54
worst_second_query_p99_ms             8.06     9.02     3.49     5.06     5.12    12.16
spell_query_p99_ms                     2.7     3.54     2.32     2.59     3.04     3.57
spell_queries_per_core_second      1136.85   988.51  1279.95  1202.04  1124.17  1006.55
burst_query_p99_ms                   12.93    28.03     6.05     7.33    10.69    45.82
burst_queries_per_core_second      1395.59  1300.11  1518.34  1466.84  1389.07  1327.52
cold_start_query_p99_ms              39.94    57.09    24.58    21.63    70.66    56.83
cold_start_queries_per_core_second   782.6   692.24   817.38   754.59   672.51   576.03
stale_reads                              0        0        0        0        0        0
torn_queries                            15       12        1        2        0       10
```

## A permission check

`bench groups --python`, at c0aa02b8, on the development machine. Each cell has three runs.

```text
part     system                        p50 µs                   p99 µs          per core-second     answers  wrong
ALL      warming up                      15.7                     4870                    34698    15357856      0
HOT      rangefence            12.8 12.7 13.5           37.7 43.0 32.8        30775 36304 34952      558546      0
HOT      sql                      212 184 216              407 402 525           4576 5383 4686       42091      0
ALL      rangefence            19.2 14.1 16.4            121 46.6 53.8        21703 55613 51337     3022015      0
ALL      sql                     103 98.4 113              383 319 381           8521 8733 8555      584408      0
VISIBLE  rangefence         42402 42926 54493        60654 62095 67633            11.3 10.5 9.7         165      0
VISIBLE  sql                71238 86180 77791     110100 125567 122356           10.8 10.0 10.3         102      0
HOT      python                   805 811 741           1450 1834 1662              NaN NaN NaN       10898      0
HOT      python, sql              179 200 150              352 598 361              NaN NaN NaN       10898      0
HOT      no copies             1187 1142 1336           2281 2034 2630              319 367 317        7049      0
ALL      no copies             2039 1792 1905           4686 3914 3719              782 927 933       35405      0
VISIBLE  no copies          51544 55476 61374        71565 80019 90178              8.4 7.5 6.7         137      0
```

An earlier build, on 8 cores of a shared machine, gave these as the lowest and highest of three runs:

| | 200 users, 500 tables, one caller: p50, µs | p99, µs | Everybody, eight callers: checks/s per core |
|---|---|---|---|
| Rangefence, with 256 MiB for copies, after a minute | 12 to 16 | 23 to 28 | 52,000 to 55,000 |
| One recursive query, on a PostgreSQL that has it all in memory | 168 to 171 | 378 to 463 | 8,400 to 8,900 |
| Rangefence, with no copies | 840 to 1,100 | 1,500 to 3,600 | 890 to 1,100 |

With `--tables 100000 --copy-mib 64`, where the copies do not fit, that build made 2,200 to 4,100 checks a second per core, and SQL 8,000 to 8,300.
All 100,000 tables that one user may see took 190 ms, and 130 to 170 ms in SQL.

## The scoreboard

`bench scoreboard` at 5fe57bb8, run once.

```text
4000 queries/s, 20000 objects, seed 7; 2 s a case, in 2 turns
workload      interface   rival             values, B   p99 ratio   p99, ms   rival's   worst second   rival's   CPU ratio   second rounds   write p99   stale   torn   errors   of those, untimed   steal, %
hot-key       linked      memcached-alike   200         28.3        9.54      0.337     12.4           0.351     2.06        -               52.7        0       0      0        0                   0.14
revoke        blocking    memcached-alike   200         8.76        3.41      0.389     21             0.487     1.91        0.00464         4.48        0       0      0        0                   0.269
hot-key       blocking    valkey-alike      200         6.29        2.03      0.323     2.61           0.323     2.24        0.000123        6.91        0       0      0        0                   0.276
flash         blocking    memcached-alike   200         6.24        2.3       0.369     23.6           0.559     2.01        0.00157         4.86        0       0      0        0                   0.134
hot-key       async       memcached-alike   200         5.8         2.9       0.499     3.07           0.519     1.72        0               9.34        0       0      0        0                   0.512
flash         gateway     memcached-alike   20k         5.53        4.42      0.799     6.43           1.29      2.15        -               9.34        0       0      0        0                   0.68
catalog       blocking    memcached-alike   20k         5.47        2.82      0.515     4              0.571     1.78        0.000125        6.62        0       0      0        0                   0.78
contended     async       memcached-alike   200         4.89        1.87      0.383     2.19           0.429     1.92        0.0232          5.44        0       0      0        0                   0.175
flash         async       memcached-alike   200         4.78        2.27      0.475     17.2           0.603     1.66        0.00323         6.43        0       0      0        0                   0.301
hot-key       gateway     memcached-alike   200         4.77        1.61      0.337     1.68           0.351     2.56        -               7.42        0       0      0        0                   0.355
contended     async       memcached-alike   20k         4.22        2.02      0.479     2.53           0.639     1.75        0.0285          7.33        0       0      0        0                   0.175
catalog       blocking    memcached-alike   200         4.1         1.38      0.337     1.9            0.343     1.79        0               3.87        0       0      0        0                   0.247
tables        blocking    memcached-alike   200         3.89        1.64      0.421     2.1            0.479     1.53        0.00247         7.58        0       0      0        0                   0.604
contended     gateway     memcached-alike   200         3.62        1.11      0.307     1.21           0.315     2.14        -               3.49        0       0      0        0                   0.0512
revoke        async       valkey-alike      20k         3.37        1.64      0.487     14             0.583     1.56        0.00577         4.83        0       0      0        0                   0.179
contended     blocking    memcached-alike   200         3.35        2.11      0.631     2.35           0.647     1.97        0.0243          5.02        0       0      0        0                   0.227
flash         blocking    memcached-alike   20k         3.25        3.25      0.999     30.1           6.59      1.79        0.00246         7.74        0       0      0        0                   0.323
contended     linked      memcached-alike   200         3.2         0.983     0.307     1.06           0.315     2.1         -               3.57        0       0      0        0                   0.106
flash         linked      memcached-alike   20k         3.16        2.53      0.799     3.92           1.29      1.55        -               7.01        0       0      0        0                   1.16
flash         async       memcached-alike   20k         3.14        2.83      0.903     5.02           11.8      1.65        0.00328         7.17        0       0      0        0                   0.805
permissions   blocking    memcached-alike   200         3           1.22      0.407     1.41           0.547     1.43        0.000875        9.15        0       0      0        0                   0.408
hot-key       blocking    valkey-alike      20k         2.69        0.863     0.321     0.955          0.361     2.1         0               4.38        0       0      0        0                   0.0381
hot-key       async       memcached-alike   20k         2.67        2.48      0.927     2.85           1.09      1.61        0               13.6        0       0      0        0                   0.849
contended     blocking    memcached-alike   20k         2.64        1.26      0.475     1.38           1.26      2           0.017           3.66        0       0      0        0                   0.0374
revoke        gateway     valkey-alike      20k         2.63        1.21      0.459     2.62           1.3       1.74        -               3.41        0       0      0        0                   0.0379
revoke        blocking    valkey-alike      20k         2.45        6.11      2.5       37.6           3.66      1.95        0.00984         18.3        0       0      0        0                   0.533
flash         linked      memcached-alike   200         2.38        1.5       0.631     2.06           1.02      1.42        -               4.32        0       0      0        0                   0.595
tables        async       valkey-alike      200         2.23        1.94      0.871     2.27           1.24      1.65        0.00328         7.74        0       0      0        0                   0.951
crowd         linked      memcached-alike   20k         2.22        1.57      0.707     2.32           0.775     0.99        -               7.97        0       0      275      275                 1.01
permissions   blocking    memcached-alike   20k         2.21        0.811     0.367     0.991          0.397     1.38        0.000251        4.42        0       0      0        0                   0.113
permissions   gateway     valkey-alike      20k         2.09        7.42      3.55      8.45           4.13      1.74        -               29.2        0       0      0        0                   5.72
crowd         blocking    memcached-alike   20k         2.03        0.623     0.307     0.819          0.309     1.91        0.000127        3.01        0       0      0        0                   0.0121
permissions   linked      valkey-alike      20k         1.95        6.91      3.55      12.3           4.13      1.44        -               12.7        0       0      0        0                   6.42
catalog       gateway     valkey-alike      20k         1.92        2.32      1.21      2.46           1.5       1.77        -               6.08        0       0      0        0                   0.259
flash         gateway     memcached-alike   200         1.9         1.2       0.631     1.83           1.02      1.63        -               4.45        0       0      0        0                   0.228
permissions   gateway     memcached-alike   200         1.86        0.751     0.403     0.879          0.405     1.52        -               6.21        0       0      0        0                   0.113
revoke        gateway     memcached-alike   200         1.85        1.31      0.707     8.58           1.74      1.59        -               5.09        0       0      0        0                   0.18
tables        gateway     valkey-alike      200         1.85        0.691     0.373     0.711          0.421     1.48        -               5.22        0       0      0        0                   0.025
catalog       gateway     memcached-alike   200         1.85        0.587     0.317     0.591          0.359     1.55        -               3.84        0       0      0        0                   0.0644
hot-key       gateway     memcached-alike   20k         1.83        4.48      2.45      5.06           2.96      2.05        -               15.1        0       0      0        0                   1.65
catalog       async       memcached-alike   20k         1.82        1.11      0.611     1.22           0.639     1.28        0.000244        4.51        0       0      0        0                   0.0898
revoke        async       valkey-alike      200         1.76        0.915     0.519     1.82           0.727     1.53        0.00522         3.71        0       0      0        0                   0.0614
tables        async       memcached-alike   20k         1.74        0.751     0.431     0.751          0.727     1.38        0.00349         5.22        0       0      0        0                   0.039
crowd         gateway     valkey-alike      200         1.68        1.06      0.631     1.58           0.679     1.59        -               3.97        0       0      0        0                   0.253
catalog       linked      memcached-alike   200         1.66        0.527     0.317     0.555          0.359     1.68        -               3.73        0       0      0        0                   0.0654
crowd         async       memcached-alike   200         1.66        0.691     0.417     0.839          0.425     1.64        0               4.19        0       0      0        0                   0.0705
crowd         async       valkey-alike      20k         1.65        0.779     0.473     0.895          0.497     1.56        0.000125        4.42        0       0      0        0                   0.0571
hot-key       linked      memcached-alike   20k         1.58        3.86      2.45      4.45           2.96      1.93        -               21.5        0       0      0        0                   3.52
crowd         gateway     memcached-alike   20k         1.56        1.1       0.707     1.34           0.775     1.64        -               4.02        0       0      0        0                   0.0591
tables        gateway     memcached-alike   20k         1.48        2.35      1.59      3.71           1.76      1.56        -               12.2        0       0      0        0                   0.401
catalog       async       valkey-alike      200         1.46        1.18      0.807     1.31           1.05      1.65        0.000373        5.92        0       0      0        0                   0.987
permissions   linked      memcached-alike   200         1.35        0.543     0.403     0.583          0.405     1.37        -               4.32        0       0      0        0                   0.0793
catalog       linked      valkey-alike      20k         1.29        1.55      1.21      2.06           1.5       1.52        -               7.17        0       0      0        0                   0.37
tables        linked      valkey-alike      200         1.2         0.449     0.373     0.495          0.421     0.685       -               3.58        0       0      0        0                   0.013
permissions   async       memcached-alike   200         1.16        1.11      0.959     1.34           1.19      1.32        0.000252        7.74        0       0      0        0                   0.253
revoke        linked      valkey-alike      20k         1.15        0.527     0.459     0.695          1.3       1.31        -               4.64        0       0      0        0                   0.0243
crowd         blocking    memcached-alike   200         1.04        0.819     0.791     0.927          0.875     1.93        0               3.9         0       0      0        0                   0.242
revoke        linked      memcached-alike   200         0.994       0.703     0.707     1.03           1.74      1.44        -               3.34        0       0      0        0                   0.0971
contended     gateway     valkey-alike      20k         0.954       4.64      4.86      6.78           12.2      1.9         -               9.22        0       0      0        0                   0.0626
permissions   async       valkey-alike      20k         0.934       0.623     0.667     0.655          0.679     1.07        0               4.32        0       0      0        0                   0.064
crowd         linked      valkey-alike      200         0.816       0.515     0.631     0.527          0.679     0.946       -               3.92        0       0      0        0                   0.144
tables        blocking    valkey-alike      20k         0.765       0.599     0.783     0.707          2.34      1.2         0.00228         3.5         0       0      0        0                   0.0251
tables        linked      memcached-alike   20k         0.522       0.831     1.59      0.839          1.76      0.871       -               6.4         0       0      0        0                   0.165
contended     linked      valkey-alike      20k         0.513       2.5       4.86      3.38           12.2      1.8         -               8.58        0       0      0        0                   0.372
```
