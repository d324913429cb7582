# Timing the work on speed

Release builds of 0.3.0 (`9632559a`) and of `c09a62e8` ran in turn, three times each, on a 32-core AMD EPYC that had no other work. [The method](timing-a-release.md) is that of the last release:

    tools/benchmark.py prepare CHECKOUT --bench BENCH
    tools/benchmark.py run CHECKOUT --bench BENCH

The host disturbed the first run of 0.3.0, which is kept, and widens its ranges. The slowest write is the script's p99, which with 41 to 64 writes a run is the maximum. Requests are at 2 million records. Rates are with 16 clients, and CPU and p99 with one.

The import no longer stalls other writes, and a search from the web costs a third less, though it misses its target of 35 ms. **Fast passes got worse in every run**, and so did an idle phone's wake-ups, a headquarters' memory and the CPU after a start. We have traced none of those. Sealing in steps is the first thing to try for the passes, since a contact's bulk now waits for its seal.

| figure | 0.3.0 median (range) | `c09a62e8` median (range) | the new median against 0.3.0's range |
| --- | --- | --- | --- |
| Slowest write beside an import of 30,000 guests, ms | 2937.1 (2470.3 to 4510.3) | 18.5 (13.4 to 25.3) | better |
| That import, s | 12 (11 to 13) | 6 (6 to 7) | better |
| Its CPU with the clients, s | 15 (14 to 16) | 12 (11 to 13) | better |
| Median write beside it, ms | 6.9 (6.4 to 11.9) | 4.8 (4.7 to 4.9) | better |
| Search from the web, CPU ms | 69.7 (68.4 to 87.4) | 45.1 (45.0 to 66.8) | better |
| Search from the web, p99 ms | 646.9 (568.5 to 1095.7) | 374.3 (374.3 to 378.4) | better |
| Searches from the web a second | 37.2 (31.7 to 40.1) | 45.3 (32.8 to 51.5) | better |
| Reads a second | 4146.5 (1557.7 to 4628.9) | 4482.1 (3766.9 to 4652.3) | better, within the range |
| Writes a second | 2253.2 (1153.7 to 2451.0) | 2432.7 (2348.4 to 2663.1) | better, within the range |
| Searches a second | 529.7 (317.5 to 559.8) | 538.6 (509.3 to 615.5) | better, within the range |
| Read, CPU ms | 1.0 (0.7 to 1.4) | 0.8 (0.8 to 0.8) | better, within the range |
| Write, CPU ms | 1.4 (1.4 to 2.4) | 1.4 (1.3 to 1.4) | same |
| Search, CPU ms | 7.0 (6.7 to 8.2) | 6.4 (6.2 to 7.0) | better |
| Read, p99 ms | 5.5 (2.6 to 12.3) | 2.7 (2.5 to 2.9) | better, within the range |
| Write, p99 ms | 5.6 (5.1 to 15.4) | 4.8 (4.7 to 4.9) | better |
| Search, p99 ms | 18.5 (17.2 to 36.0) | 17.5 (16.5 to 18.1) | better, within the range |
| Backlog from writer to truck, CPU s | 3.06 (2.66 to 3.16) | 3.09 (2.77 to 3.45) | worse, within the range |
| Backlog from truck to shelter, CPU s | 5.84 (4.86 to 6.15) | 5.50 (5.48 to 5.60) | better, within the range |
| Backlog from writer to shelter, CPU s | 7.45 (5.87 to 8.10) | 7.43 (7.38 to 8.44) | better, within the range |
| Useful share of a pass at 2 Mbps, % | 92.2 (92.2 to 92.2) | 92.2 (92.2 to 92.2) | same |
| Useful share of a pass at 20 Mbps, % | 90.2 (90.1 to 90.9) | 86.1 (85.8 to 88.1) | **worse** |
| Useful share of a pass at 100 Mbps, % | 89.2 (88.8 to 90.7) | 83.1 (81.9 to 83.4) | **worse** |
| Importing people, times SQLite's CPU | 71.7 (63.3 to 76.2) | 77.7 (56.6 to 82.6) | **worse** |
| Importing rosters of 50, times SQLite's CPU | 31.4 (30.7 to 40.9) | 52.2 (33.9 to 55.2) | **worse** |
| Importing one roster of 1,000, times SQLite's CPU | 38.2 (35.0 to 48.2) | 59.3 (37.3 to 65.6) | **worse** |
| Importing people, CPU µs a row | 397.81 (312.05 to 501.90) | 320.14 (298.53 to 364.77) | better, within the range |
| Importing rosters of 50, CPU µs a row | 192.96 (177.85 to 206.93) | 213.85 (200.53 to 218.31) | **worse** |
| Importing one roster of 1,000, CPU µs a row | 220.24 (209.54 to 251.60) | 240.56 (227.87 to 254.17) | worse, within the range |
| 40,000 writes return, s until custodied | 12 (12 to 12) | 12 (12 to 12) | same |
| 40,000 writes, the laptop's CPU s | 10.1 (9.7 to 10.3) | 9.7 (9.3 to 9.9) | better, within the range |
| 40,000 writes, bytes a write | 285 (285 to 285) | 284 (283 to 285) | better |
| 15,000 writes at 2 Mbps, s until custodied | 74 (65 to 82) | 69 (68 to 81) | better, within the range |
| 15,000 writes, the laptop's CPU s | 12.1 (12.0 to 14.1) | 15.8 (12.4 to 16.7) | **worse** |
| 15,000 writes, bytes a write | 319 (317 to 320) | 319 (314 to 319) | same |
| Headquarters of 10,000, p50 s to its records | 0.01 (0.01 to 0.01) | 0.01 (0.01 to 0.01) | same |
| Headquarters of 10,000, p95 s to its records | 1.08 (1.08 to 1.35) | 1.15 (1.10 to 1.23) | worse, within the range |
| Headquarters of 10,000, CPU ms a device | 6.13 (5.43 to 6.28) | 6.15 (6.10 to 6.20) | worse, within the range |
| Headquarters of 10,000, memory MB | 254 (254 to 257) | 283 (275 to 285) | **worse** |
| Headquarters of 10,000, KB down | 6.7 (6.7 to 6.7) | 6.6 (6.6 to 6.7) | better |
| Headquarters of 1,000, p50 and p95 s to its records | 0.01 (0.01 to 0.01) | 0.01 (0.01 to 0.01) | same |
| Headquarters of 1,000, CPU ms a device | 7.95 (6.55 to 8.16) | 7.81 (7.74 to 7.81) | better, within the range |
| Headquarters of 1,000, memory MB | 99 (98 to 99) | 108 (108 to 108) | **worse** |
| Headquarters of 1,000, KB down | 5.8 (5.8 to 5.8) | 5.9 (5.9 to 5.9) | **worse** |
| Either headquarters, KB up | 0.5 (0.5 to 0.5) | 0.5 (0.5 to 0.5) | same |
| Find pages a second | 184.6 (134.3 to 208.9) | 216.4 (194.5 to 224.9) | better |
| People's pages a second | 80.7 (68.0 to 95.4) | 96.7 (91.8 to 99.3) | better |
| Missing lists a second | 36.6 (30.8 to 40.9) | 44.8 (43.9 to 46.5) | better |
| Searches by description a second | 26.8 (22.5 to 29.6) | 32.3 (29.4 to 33.7) | better |
| Find page, CPU ms | 13.0 (12.4 to 16.4) | 13.5 (13.5 to 15.4) | worse, within the range |
| Person's page, CPU ms | 29.4 (29.2 to 30.4) | 27.4 (24.8 to 27.5) | better |
| Missing list, CPU ms | 43.6 (41.6 to 52.7) | 34.5 (33.5 to 41.8) | better |
| Search by description, CPU ms | 61.3 (53.5 to 61.3) | 50.9 (46.4 to 52.8) | better |
| Find page, p99 ms | 27.0 (24.2 to 40.5) | 24.8 (22.9 to 31.3) | better, within the range |
| Person's page, p99 ms | 61.3 (53.5 to 63.8) | 51.3 (48.3 to 53.2) | better |
| Missing list, p99 ms | 54.2 (51.3 to 76.9) | 50.4 (47.5 to 68.8) | better |
| Search by description, p99 ms | 73.4 (71.2 to 95.2) | 68.4 (66.1 to 69.6) | better |
| CPU after a start, s | 3 (3 to 4) | 5 (5 to 5) | **worse** |
| Peak memory after a start, MB | 321 (320 to 321) | 324 (323 to 325) | **worse** |
| Memory after a start with every page asked for, MB | 407 (406 to 409) | 412 (412 to 415) | **worse** |
| Find page after a start, s | 1.6 (1.5 to 1.7) | 1.5 (1.5 to 1.5) | better, within the range |
| Missing list after a start, s | 5.5 (4.4 to 6.9) | 5.0 (5.0 to 5.4) | better, within the range |
| Totals after a start, s | 3.0 (2.7 to 3.9) | 3.5 (3.3 to 3.5) | worse, within the range |
| Responses a second to 800 clients, with refusals | 930.1 (928.3 to 932.4) | 929.3 (928.8 to 931.4) | worse, within the range |
| Refusals with status 503 in the stress trial | 7003 (6385 to 7109) | 6564 (6409 to 6737) | better, within the range |
| Write beside 800 clients, p50 ms | 6.3 (5.1 to 7.2) | 6.6 (5.8 to 6.8) | worse, within the range |
| Write beside 800 clients, p99 ms | 40.7 (17.2 to 83.2) | 23.1 (15.7 to 36.0) | better, within the range |
| 20,000 people meet 3,000 reports, CPU s | 12.48 (11.22 to 15.44) | 12.38 (11.88 to 13.19) | better, within the range |
| A handheld's summary, µs | 22 (19 to 22) | 20 (17 to 23) | better, within the range |
| `sim` of `fork`, user CPU s | 1430 (1356 to 1519) | 1326 (1282 to 1421) | better |
| `fork`, system CPU s | 2.465 (2.436 to 4.324) | 3.044 (2.996 to 4.252) | worse, within the range |
| `fork`, contacts' MB | 306.9 (306.9 to 306.9) | 287.3 (287.3 to 287.3) | better |
| `fork`, camps' MB | 1078.9 (1078.9 to 1078.9) | 1031.4 (1031.4 to 1031.4) | better |
| `fork`, bytes for a flooded update | 10.4 (10.4 to 10.4) | 10.0 (10.0 to 10.0) | better |
| `fork`, never found | 0 (0 to 0) | 0 (0 to 0) | same |
| `fork`, hours late at p95 | 4.8978 (4.8978 to 4.8978) | 4.8978 (4.8978 to 4.8978) | same |
| `fork`, find p95 over the limit | 1.0151 (1.0151 to 1.0151) | 1.0219 (1.0219 to 1.0219) | **worse** |
| Idle phone, packets a minute | 41 (40 to 43) | 43 (42 to 43) | worse, within the range |
| Idle phone, wake-ups a minute | 60 (60 to 65) | 67 (66 to 67) | **worse** |
| Flash for a sighting at two a second, KB | 20.4 (20.3 to 20.5) | 20.4 (20.2 to 20.6) | same |
| Flash for a sighting at one every 2.5 s, KB | 38.1 (37.6 to 38.9) | 38.1 (37.4 to 38.9) | same |
| Syncs for a sighting at two a second | 1.1 (1.1 to 1.1) | 1.1 (1.0 to 1.1) | same |
| Syncs for a sighting at one every 2.5 s | 2.1 (2.0 to 2.1) | 2.1 (2.0 to 2.1) | same |
| Hub crashes: searches are back, s | 7.2 (6.8 to 7.6) | 6.8 (6.7 to 7.7) | better, within the range |
| Hub crashes: search p99, ms | 1266 (1139 to 1427) | 1322 (73 to 1621) | worse, within the range |
| Hub crashes: read p99, ms | 39 (30 to 60) | 34 (31 to 39) | better, within the range |
| Hub crashes: write p99, ms | 22 (18 to 30) | 16 (13 to 17) | better |
| Hub freezes: searches are back, s | 7.8 (7.5 to 7.9) | 7.8 (7.4 to 8.3) | same |
| Hub freezes: search p99, ms | 3004 (2946 to 3004) | 3004 (2951 to 3004) | same |
| Hub freezes: read p99, ms | 178 (136 to 301) | 453 (319 to 466) | **worse** |
| Hub freezes: write p99, ms | 12 (10 to 15) | 9 (9 to 12) | better |
| Hub hangs: searches are back, s | 9.1 (8.9 to 9.3) | 9.2 (9.2 to 9.7) | worse, within the range |
| Hub hangs: search p99, ms | 3004 (3004 to 3005) | 3003 (2963 to 3004) | better |
| Hub hangs: read p99, ms | 1537 (1397 to 1537) | 1606 (1596 to 1691) | **worse** |
| Hub hangs: write p99, ms | 9 (9 to 10) | 8 (7 to 9) | better |
