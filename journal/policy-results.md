# What the policy achieves, and what each mechanism is worth

## The policy of release 0.5.0, on commit `b92cde1a`

    stoker bench SCENARIO --sim|--rig --scale F --seed SEED --set run.drain_s=1500 [--policy sticky] [--cap N]

Seeds 60901, 60902 and 60903 were chosen before any run, and a cell has them in that order. `chunk` is `models.chunk_tokens=1024`, and a cap follows `@`. Runs marked `real` are on real processes at speed 3.
`sticky`'s runs under `--sim` are from commit `28dc9922`. Turns an hour are as simulated, not scaled up. A refusal is one answer of 429, so one session can have many. A cap's wait is no refusal, but both count in the slowdown.
Every run's row is in `benchmarks/results/policy-0.5.0.jsonl`.

| scenario, scale | policy, mode | slowdown p99 | p999 | short steps | turns an hour | finished | unfinished | refusals | longest stall, s |
|---|---|---|---|---|---|---|---|---|---|
| `gpu-trace`, 0.04 | `aware`, sim | 4.88; 4.84; 5.60 | 8.16; 6.72; 9.74 | 2.83; 2.76; 2.83 | 3,660; 3,638; 3,725 | 1,895; 1,929; 1,979 | 62; 49; 55 | 0; 326; 412 | 290; 248; 246 |
| `gpu-trace`, 0.04 | `gateway`, real (seed 60901), **invalid** | 11.8 | 19.8 | 1.53 | 3,821 | 2,022 | 61 | 9,694 | 583 |
| `gpu-trace`, 0.04 | `pooled`, rig | 5.53; 5.36; 7.26 | 10.8; 24.3; 16.5 | 1.24; 1.30; 1.32 | 3,780; 3,773; 3,859 | 1,930; 1,968; 2,016 | 49; 39; 45 | 0; 0; 0 | 85; 144; 124 |
| `gpu-trace`, 0.04 | `sticky`, rig | 11.6; 10.4; 12.2 | 32.1; 29.5; 47.7 | 2.28; 2.31; 2.56 | 3,689; 3,672; 3,751 | 1,909; 1,927; 1,977 | 57; 46; 52 | 0; 0; 0 | 130; 141; 89 |
| `gpu-trace`, 0.04 | `sticky chunk`, rig | 10.2; 9.37; 12.8 | 14.7; 22.6; 33.7 | 1.10; 1.10; 1.10 | 3,732; 3,732; 3,713 | 1,928; 1,957; 1,984 | 58; 47; 54 | 0; 0; 0 | 10; 18; 21 |
| `gpu-trace`, 0.04 | `sticky chunk`, sim | 10.6; 8.95; 15.0 | 32.9; 21.4; 42.1 | 1.12; 1.12; 1.12 | 3,655; 3,706; 3,742 | 1,903; 1,929; 1,979 | 59; 48; 51 | 0; 0; 0 | 4; 11; 52 |
| `gpu-trace` at 33,600, 0.04 | `aware`, sim | 8.70; 10.6; 10.4 | 16.4; 21.7; 34.9 | 2.91; 2.96; 2.91 | 3,950; 3,691; 3,984 | 2,200; 2,104; 2,231 | 89; 98; 103 | 2,199; 899; 7,232 | 311; 245; 440 |
| `gpu-trace` at 33,600, 0.04 | `sticky`, rig | 15.9; 18.2; 16.8 | 53.5; 79.5; 59.4 | 2.68; 3.54; 2.93 | 3,958; 3,679; 3,960 | 2,179; 2,098; 2,211 | 83; 90; 96 | 0; 0; 0 | 326; 129; 185 |
| `gpu-trace` at 33,600, 0.04 | `sticky`, sim | 14.4; 18.4; 18.2 | 85.1; 46.3; 41.5 | 2.71; 3.34; 2.72 | 3,989; 3,662; 3,962 | 2,202; 2,118; 2,211 | 83; 91; 93 | 0; 0; 0 | 154; 130; 191 |
| `gpu-trace` at 33,600, 0.04 | `sticky chunk`, sim | 13.2; 19.0; 26.1 | 35.2; 45.1; 73.5 | 1.51; 1.95; 1.75 | 3,917; 3,677; 4,006 | 2,190; 2,107; 2,231 | 86; 82; 91 | 0; 0; 0 | 68; 108; 119 |
| `gpu-trace` at 33,600, 0.04 | `sticky chunk`, rig | 14.3; 20.5; 21.7 | 36.6; 57.2; 76.1 | 1.54; 1.94; 1.71 | 3,953; 3,696; 3,936 | 2,177; 2,126; 2,221 | 86; 88; 95 | 0; 0; 0 | 211; 122; 179 |
| `gpu-trace` at 33,600, 0.04 | `sticky chunk @14000`, rig | 466; 617; 490 | 773; 1,045; 822 | 16.0; 16.6; 19.2 | 3,775; 3,384; 3,674 | 2,152; 2,034; 2,152 | 91; 93; 89 | 0; 0; 0 | 162; 195; 213 |
| `gpu-trace`, no tier, 22,000, 0.04 | `aware`, sim | 6.23; 4.70; 6.23 | 12.7; 7.27; 18.6 | 2.82; 2.63; 2.85 | 3,101; 2,923; 3,199 | 1,578; 1,480; 1,624 | 47; 29; 43 | 0; 3; 27 | 149; 155; 112 |
| `gpu-trace`, no tier, 22,000, 0.04 | `sticky`, rig | 15.7; 10.6; 12.5 | 107; 72.5; 128 | 2.80; 2.78; 2.64 | 2,969; 2,873; 3,113 | 1,532; 1,469; 1,602 | 51; 30; 43 | 0; 0; 0 | 110; 104; 91 |
| `gpu-trace`, no tier, 22,000, 0.04 | `sticky chunk`, rig | 14.5; 9.28; 12.4 | 40.0; 24.4; 32.7 | 1.10; 1.10; 1.10 | 3,012; 2,832; 3,122 | 1,550; 1,453; 1,615 | 50; 31; 40 | 0; 0; 0 | 5; 57; 8 |
| `gpu-trace`, no tier, 22,000, 0.04 | `sticky chunk`, sim | 12.1; 8.34; 12.3 | 28.1; 17.3; 42.2 | 1.12; 1.12; 1.11 | 3,002; 2,856; 3,151 | 1,541; 1,468; 1,627 | 48; 29; 38 | 0; 0; 0 | 1; 16; 1 |
| `gpu-trace`, Python front end, 0.04 | `aware`, rig | 5.06; 5.48; 5.65 | 6.06; 6.56; 7.03 | 2.82; 2.82; 2.74 | 3,598; 3,578; 3,617 | 1,890; 1,928; 1,964 | 65; 55; 57 | 737; 1,671; 1,722 | 302; 230; 261 |
| `gpu-trace`, Python front end, 0.04 | `sticky`, rig | 7.38; 7.93; 9.77 | 13.5; 26.2; 31.8 | 1.99; 1.95; 2.15 | 3,626; 3,624; 3,665 | 1,903; 1,919; 1,979 | 62; 52; 55 | 0; 0; 0 | 82; 120; 130 |
| `gpu-trace`, Python front end, 0.04 | `sticky chunk`, rig | 8.06; 7.82; 11.4 | 22.4; 18.8; 23.8 | 1.10; 1.10; 1.10 | 3,634; 3,641; 3,650 | 1,893; 1,923; 1,969 | 62; 57; 57 | 0; 0; 0 | 50; 29; 33 |
| `gpu-prefixes`, 0.04 | `aware`, sim | 6.83; 6.15; 6.31 | 7.84; 7.26; 7.39 | 1.80; 1.41; 1.46 | 4,711; 4,956; 5,038 | 2,470; 2,462; 2,524 | 0; 0; 1 | 2,255; 596; 1,105 | 213; 225; 304 |
| `gpu-prefixes`, 0.04 | `smg`, real | 10.1; 7.65; 8.92 | 12.8; 12.0; 11.9 | 1.72; 1.48; 1.68 | 4,951; 4,994; 4,966 | 2,489; 2,453; 2,539 | 0; 0; 0 | 0; 0; 0 | 13; 20; 21 |
| `gpu-prefixes`, 0.04 | `sticky`, sim | 14.3; 15.0; 15.4 | 18.4; 19.1; 17.5 | 8.43; 8.59; 8.03 | 4,193; 4,327; 4,286 | 2,379; 2,413; 2,434 | 8; 9; 8 | 0; 0; 0 | 46; 54; 49 |
| `gpu-prefixes`, 0.04 | `sticky @11000`, rig | 14.7; 14.5; 14.9 | 17.9; 17.4; 16.9 | 12.4; 11.1; 11.1 | 4,270; 4,325; 4,356 | 2,405; 2,377; 2,431 | 2; 2; 0 | 0; 0; 0 | 179; 167; 156 |
| `gpu-prefixes`, no tier, 0.04 | `aware`, rig | 8.20; 7.63; 7.69 | 12.1; 8.52; 9.16 | 1.88; 1.70; 1.85 | 4,586; 4,596; 4,709 | 2,472; 2,422; 2,465 | 11; 0; 0 | 6,493; 4,941; 5,764 | 304; 294; 289 |
| `gpu-prefixes`, no tier, 0.04 | `smg @11000`, real | 10.5; 9.89; 9.67 | 13.1; 12.7; 12.9 | 5.23; 3.74; 3.93 | 4,610; 4,649; 4,793 | 2,457; 2,398; 2,478 | 1; 0; 0 | 0; 0; 0 | 80; 81; 65 |
| `gpu-prefixes`, no tier, 0.04 | `sticky @11000`, rig | 53.9; 53.0; 44.9 | 76.2; 69.1; 58.4 | 44.0; 41.7; 33.6 | 2,630; 2,616; 2,966 | 2,065; 2,051; 2,179 | 140; 119; 63 | 0; 0; 0 | 966; 891; 727 |
| `gpu-peak`, 0.04 | `aware`, sim | 2.92; 2.84; 3.11 | 3.41; 3.44; 3.68 | 1.18; 1.19; 1.20 | 2,798; 2,692; 2,778 | 1,802; 1,759; 1,845 | 0; 1; 2 | 23; 442; 475 | 11; 42; 52 |
| `gpu-peak`, 0.04 | `sticky`, sim | 2.83; 2.77; 3.03 | 3.39; 3.39; 3.61 | 1.20; 1.46; 1.69 | 2,806; 2,720; 2,820 | 1,807; 1,764; 1,849 | 0; 1; 2 | 0; 0; 0 | 2; 3; 3 |
| `gpu-peak`, no tier, 0.04 | `aware`, rig | 3.82; 3.81; 4.37 | 4.52; 4.71; 5.57 | 1.20; 1.20; 1.20 | 2,440; 2,466; 2,464 | 1,744; 1,734; 1,784 | 0; 1; 3 | 1,712; 1,481; 2,400 | 285; 262; 300 |
| `gpu-peak`, no tier, 0.04 | `sticky @9000`, rig | 4.36; 4.36; 5.22 | 5.29; 5.50; 6.32 | 1.31; 1.33; 1.34 | 2,392; 2,378; 2,348 | 1,739; 1,725; 1,782 | 0; 2; 2 | 0; 0; 0 | 302; 299; 371 |
| `gpu-trace` at 56,000, 0.04 | `aware`, rig | 650; 655; 738 | 2,076; 5,231; 4,609 | 2.94; 2.97; 3.10 | 3,650; 3,835; 3,703 | 2,323; 2,441; 2,322 | 791; 754; 819 | 145,800; 145,636; 147,585 | 2,341; 2,152; 2,235 |
| `gpu-trace` at 56,000, 0.04 | `sticky chunk @14000`, rig | 2,164; 2,369; 2,176 | 4,230; 4,858; 4,939 | 51.0; 55.8; 63.6 | 3,067; 3,156; 3,127 | 2,556; 2,613; 2,554 | 410; 407; 424 | 0; 0; 0 | 1,273; 1,279; 1,340 |
| `gpu-trace`, no tier, 44,000, 0.04 | `aware`, rig | 807; 694; 723 | 5,702; 2,323; 4,241 | 2.85; 2.96; 2.79 | 3,046; 3,170; 3,122 | 1,853; 1,932; 1,880 | 675; 610; 687 | 141,646; 135,553; 142,069 | 2,011; 2,048; 2,184 |
| `gpu-prefixes` at 96,000, 0.02 | `aware`, rig | 119; 109; 129 | 169; 149; 162 | 6.35; 2.61; 9.64 | 2,580; 2,525; 2,645 | 1,506; 1,529; 1,554 | 659; 606; 625 | 96,676; 104,633; 109,556 | 2,948; 2,621; 3,150 |
| `gpu-prefixes` at 96,000, 0.02 | `sticky @11000`, rig | 73.2; 74.5; 72.7 | 94.0; 106; 90.0 | 135; 143; 124 | 2,369; 2,282; 2,381 | 1,926; 1,901; 1,951 | 219; 211; 181 | 0; 0; 0 | 1,514; 1,485; 1,440 |
| `gpu-prefixes`, no tier, 96,000, 0.02 | `aware`, rig | 135; 132; 132 | 178; 189; 190 | 3.42; 3.30; 2.54 | 2,326; 2,242; 2,326 | 1,378; 1,347; 1,377 | 771; 750; 749 | 96,553; 104,011; 94,300 | 3,139; 3,220; 2,975 |
| `gpu-peak` at 80,000, 0.02 | `aware`, rig | 18.3; 16.0; 17.1 | 21.5; 26.0; 26.7 | 9.79; 10.7; 2.98 | 1,242; 1,304; 1,308 | 1,070; 1,103; 1,079 | 511; 446; 525 | 36,168; 29,331; 44,650 | 757; 912; 1,109 |
| `gpu-peak`, no tier, 80,000, 0.02 | `aware`, rig | 17.7; 19.3; 18.0 | 20.9; 26.1; 26.2 | 1.34; 1.49; 1.30 | 1,142; 1,010; 1,128 | 1,014; 940; 1,015 | 562; 591; 581 | 28,886; 26,620; 43,690 | 799; 1,100; 1,532 |
| `launch-day`, 0.01 | `aware`, rig | 8.67; 8.68; 11.7 | 13.6; 16.0; 16.5 | 4.19; 4.94; 4.15 | 1,701; 1,626; 1,644 | 1,275; 1,240; 1,228 | 130; 126; 127 | 44,751; 44,480; 47,892 | 396; 377; 496 |
| `peak`, 0.04 | `aware`, rig | 1.02; 1.11; 1.03 | 1.03; 1.20; 1.05 | 1.76; 1.90; 1.93 | 2,940; 2,938; 3,032 | 1,830; 1,783; 1,862 | 1; 1; 3 | 0; 229; 13 | 5; 33; 11 |
| `stock`, 0.02 | `aware`, rig | 1.09; 1.09; 1.09 | 1.12; 1.11; 1.10 | 1.57; 1.72; 1.74 | 1,228; 1,210; 1,346 | 764; 739; 811 | 0; 1; 2 | 0; 0; 0 | 4; 5; 4 |
| `cache-thrash`, 0.02 | `aware`, rig | 1.02; 1.02; 1.05 | 1.03; 1.05; 1.15 | 1.71; 1.67; 1.89 | 1,290; 1,310; 1,322 | 799; 806; 820 | 0; 0; 0 | 0; 0; 0 | 3; 4; 36 |
| `head-of-line`, 0.04 | `aware`, rig | 1.04; 1.25; 1.13 | 1.05; 1.41; 1.17 | 1.52; 1.81; 1.65 | 1,788; 1,882; 1,884 | 1,136; 1,169; 1,178 | 0; 1; 3 | 0; 0; 0 | 22; 266; 152 |
| `saturated`, 0.02 | `aware`, rig | 9.02; 8.06; 8.68 | 11.4; 9.58; 10.5 | 3.31; 3.18; 3.23 | 1,630; 1,592; 1,648 | 1,423; 1,406; 1,438 | 192; 190; 186 | 75,179; 71,739; 78,943 | 1,000; 792; 901 |
| `shared-prefixes`, 0.04 | `aware`, rig | 1.48; 1.27; 1.37 | 1.64; 1.38; 1.54 | 2.91; 2.76; 2.96 | 5,563; 5,357; 5,566 | 2,618; 2,489; 2,571 | 0; 0; 0 | 1,895; 4; 1,156 | 103; 26; 42 |
| `noisy-tenant`, 0.02 | `aware`, rig | 3.38; 8.94; 6.84 | 3.65; 9.99; 7.39 | 134; 723; 490 | 968; 948; 1,052 | 622; 621; 667 | 0; 24; 6 | 201; 777; 1,285 | 304; 324; 313 |
| `chaos`, 0.01 | `aware`, sim | 1.31; 1.49; 1.15 | 1.42; 1.64; 1.27 | 1.72; 1.69; 1.64 | 556; 498; 556 | 366; 341; 367 | 0; 1; 0 | 0; 0; 0 | 14; 23; 6 |
| `gpu-trace` at 22,400, 0.04 | `sticky chunk`, rig | 6.87; 6.73; 7.56 | 15.4; 15.8; 28.6 | 1.10; 1.10; 1.10 | 3,079; 3,163; 3,072 | 1,588; 1,584; 1,592 | 37; 16; 33 | 0; 0; 0 | 16; 5; 14 |
| `gpu-trace` at 23,520, 0.04 | `sticky chunk`, rig | 5.38; 7.60; 7.00 | 18.2; 13.4; 31.3 | 1.10; 1.10; 1.10 | 3,293; 3,341; 3,247 | 1,664; 1,691; 1,667 | 44; 22; 36 | 0; 0; 0 | 62; 1; 12 |
| `gpu-trace` at 24,640, 0.04 | `sticky chunk`, rig | 6.76; 7.29; 9.70 | 16.6; 16.6; 33.7 | 1.10; 1.10; 1.10 | 3,509; 3,538; 3,384 | 1,779; 1,795; 1,768 | 48; 33; 43 | 0; 0; 0 | 9; 56; 19 |
| `gpu-trace` at 26,880, 0.04 | `sticky chunk`, rig | 7.25; 8.44; 14.1 | 24.7; 19.0; 36.7 | 1.10; 1.10; 1.10 | 3,701; 3,670; 3,408 | 1,915; 1,892; 1,835 | 48; 33; 57 | 0; 0; 0 | 44; 5; 45 |
| `gpu-trace` at 29,120, 0.04 | `aware`, rig | 5.38; 5.53; 5.67 | 9.11; 13.3; 32.4 | 2.78; 2.87; 2.88 | 3,864; 3,974; 3,737 | 1,998; 2,081; 2,011 | 75; 55; 59 | 971; 409; 546 | 211; 256; 238 |
| `gpu-trace` at 29,120, 0.04 | `pooled`, rig | 6.43; 6.19; 5.97 | 17.9; 14.8; 17.7 | 1.33; 1.32; 1.25 | 3,967; 4,066; 3,946 | 2,014; 2,100; 2,059 | 70; 46; 57 | 0; 0; 0 | 105; 97; 90 |
| `gpu-trace` at 30,240, 0.04 | `aware`, rig | 7.13; 6.86; 6.65 | 13.5; 14.4; 31.3 | 2.83; 2.89; 2.90 | 3,710; 3,907; 3,751 | 2,003; 2,089; 2,057 | 78; 51; 62 | 138; 568; 1,789 | 355; 279; 240 |
| `gpu-trace` at 30,240, 0.04 | `pooled`, rig | 7.55; 8.16; 7.40 | 17.9; 18.5; 21.5 | 1.40; 1.29; 1.36 | 3,931; 4,138; 3,948 | 2,073; 2,175; 2,102 | 66; 36; 49 | 0; 0; 0 | 97; 106; 114 |
| `gpu-trace` at 32,480, 0.04 | `aware`, rig | 8.23; 9.28; 9.30 | 20.6; 18.2; 31.5 | 2.93; 2.90; 2.87 | 3,881; 3,991; 3,924 | 2,133; 2,225; 2,167 | 84; 70; 81 | 1,015; 1,642; 4,477 | 328; 355; 307 |
| `gpu-trace` at 32,480, 0.04 | `pooled`, rig | 8.17; 7.59; 7.44 | 21.7; 17.4; 17.7 | 1.35; 1.34; 1.29 | 4,097; 4,270; 4,198 | 2,214; 2,293; 2,240 | 64; 56; 58 | 0; 0; 0 | 94; 114; 108 |

With a host tier, `smg` had `balance_abs_threshold=32`. Under `--sim`, `sticky` ran without chunks only at 33,600 sessions, the one load of those three at which the rig preferred that.
`noisy-tenant`'s row includes its batch tenant. The kind `coding` alone had slowdowns of 1.31, 1.14 and 1.17, and short steps of 2.52, 2.55 and 2.45.
Priorities for the engine had been [deleted](policy-stalled-turns.md#what-was-deleted) after runs on the trace alone. That made this kind's short steps miss 3x, so they are back where prefills queue apart from decoding.

**Capacity.** By the p99 alone, `aware` passes 30,240 and fails 32,480, and `sticky` passes 23,520 and fails 24,640. By the whole definition neither passes any load that the rig tried, because the third seed's p999 is over 24. At 30,240, `aware` also has just under 95% of `pooled`'s throughput.

**The gateway.** One run of `gpu-trace` on seed 60901, at speed 3 on three cores, was invalid: the stand-ins fell 0.7 s behind. It gave 11.8 with short steps of 1.53, 2,022 turns finished and 9,694 refusals. Where its slowest turns lost their time was not traced.

**The draws.** `stoker draws 60911-60940 --rig` ran `aware`, and `sticky` with no cap and with caps of 0.5x, 1x and 2x. Against the lowest p99 of those, the gain is 1.15 in the geometric mean, with 13 wins, 6 ties, 5 missed conditions and 6 losses. Preferring peers that keep short steps, it is 1.21. In the 14 draws that have such a peer it is 1.24, and 0.93 at worst.
Draws 60923, 60927 and 60911 have gains of 0.41, 0.51 and 0.54, at 1.4 to 1.9 times the roofline's load. Draw 60918, on lanes, has **short steps of 1,678**. It prefills 3.9 times what it needs, and its slowest turns lose 75% of their time in holds. The cause was not traced.

**Recovery.** Users think twice as fast from 2,100 s to 2,700 s. These are the slowdown p99 of each 300 s from 2,100 s on. `gpu-prefixes` is at scale 0.02.

| scenario, seed | with the burst | without it |
|---|---|---|
| `gpu-trace`, 60901 | 9, 8, 5, 5, 4, 5, 6, 4 | 5, 4, 5, 4, 4, 4, 4, 4 |
| `gpu-trace`, 60902 | 7, 7, 7, 5, 5, 7, 4, 9 | 5, 5, 5, 4, 4, 8, 5, 4 |
| `gpu-trace`, 60903 | 10, 12, 8, 7, 5, 5, 4, 8 | 7, 6, 6, 4, 5, 7, 5, 5 |
| `gpu-prefixes`, 60901 | 38, 41, 18, 14, 10, 9, 10, 8 | 6, 8, 7, 7, 6, 7, 8, 8 |
| `gpu-prefixes`, 60902 | 32, 24, 22, 14, 9, 8, 7, 6 | 5, 6, 6, 7, 6, 7, 6, 7 |
| `gpu-prefixes`, 60903 | 37, 29, 15, 16, 10, 8, 10, 8 | 6, 5, 6, 7, 8, 7, 6, 8 |

[The tables of that time](policy-figures-before-0.6.0.md#what-each-mechanism-is-worth) have the runs that take each mechanism away, on seed 60901.

## More peers, and real processes, on commit `a7ee51a1`

The policy, scale, drain, seeds and file of rows are those above. `sglang` had led two rows in an earlier search, so their gains were in doubt. One was too high: on `gpu-peak` with no tier it is 1.11, and not 1.14.

| scenario | peer, at speed 3 | slowdown p99 | short steps | `sticky`'s best median |
|---|---|---|---|---|
| `gpu-trace` | `smg chunk` | 10.9; 9.90; 14.3 | 1.07; 1.07; 1.09 | 10.6 |
| at 33,600 | `smg chunk` | 17.1; 22.3 (**invalid**); 19.3 | 1.61; 2.00; 1.55 | 18.2 |
| no tier, 22,000 | `smg chunk` | 15.1; 10.2; 15.8 | 1.07; 1.07; 1.07 | 12.1 |
| | `sglang chunk` | 12.6; 6.55; 13.3 | 1.05; 1.12; 1.11 | |
| | `sglang` | 14.3; 7.36; 17.2 | 2.81; 2.98; 2.65 | |
| `gpu-peak`, no tier | `sglang @9000` | 4.25; 4.23; 4.95 | 1.31; 1.34; 1.40 | 4.36 |

With the tier, `smg` had `balance_abs_threshold=8`. Its nine runs went at once, on six and then nine cores of a busy machine. In the invalid one, the stand-ins fell 0.51 s behind.

`blind` ran in the rig. On seed 60901 it gave 146 on `gpu-trace` and 189 at 33,600, 53 on `gpu-prefixes` and 61 with no tier, and 20 on `gpu-peak`. With no tier, the three seeds gave 102, 171 and 199 on `gpu-trace`, and 20, 18 and 20 on `gpu-peak`. Caps of 9,000 and 4,500 brought the first of those last to 15 and 17. It did not run with the Python front end.

**At speed 1,** on seed 60901, `aware` on real processes gave 4.79 / 2.84, against 4.88 / 2.83 under `--sim`. Its model steps alone had a p99 of 3.25x, and its overhead was 15 ms at the median and 141 at p99.
Beside it, `smg chunk` gave 7.97 and `smg` 12.9. That 7.97 is lower than any other peer's run at this load, which is why `smg` was then run on all three seeds. At speed 3 the same seed gave 10.9. One pair cannot tell scatter from a cost of speed 3, so the gain over a real router may be nearer 1.7 than 2.2.

## The old policy

All the sections below are about the policy that is now `experiments/old_policy`.
Figures are written `slowdown.p99` / `short_steps.p99_warm` unless a column says otherwise.

## On commit `e8e0bc3` (simulated)

    stoker bench SCENARIO --sim --seed SEED --set run.drain_s=1500

Seeds 81521 and 81522 were chosen before any result, and no other was run. A first start on `ff0d193` was stopped after six minutes, with no run finished, because [the door changed](bugs/spare-room-given-out-twice.md).
All twelve runs were valid, with no wrong answer or violation. They took 15 to 31 minutes each on a busy machine, and `noisy-tenant` an hour.

| scenario | short steps (target 3) | warm | longest stall, s | slowdown p99 | unfinished turns, % |
|---|---|---|---|---|---|
| `noisy-tenant --scale 0.02` | 2.33, 2.46 | 3.0, 3.1 | 5, 6 | 9.3, 9.2 | 2.8, 4.8 |
| `gpu-prefixes --scale 0.04 --set models.host_cache_tokens=0` | 1.50, 1.32 | 22.1, 23.1 | 111, 75 | 99, 91 | 6.7, 6.4 |
| `gpu-trace --scale 0.04 --set load.sessions=33600 --set load.trace=FILE` | 1.39, 1.39 | 35.1, 29.1 | 75, 125 | 208, 223 | 8.4, 9.8 |
| `peak --scale 0.04` | 1.95, 1.74 | 2.1, 1.9 | 34, 4 | 1.05, 1.02 | 0.1, 0.1 |
| `head-of-line --scale 0.04` | 1.70, 1.57 | 1.8, 1.6 | 83, 8 | 1.38, 1.09 | 0, 0.1 |
| `launch-day --scale 0.02` | 2.59, 2.56 | 3.0, 3.0 | 47, 33 | 57, 53 | 11.4, 10.4 |

For `noisy-tenant`, the short steps and stalls are those of the kind `coding`. Its batch tenant asks for more than the fleet has, and that tenant's own short steps take 1,453x and 963x.
Every row keeps short steps within 3x. The kind `refactor` of `gpu-prefixes` alone took 3.82x and 1.64x, and the few short runs of `tests` in `head-of-line` took 37x on the first seed.
That seed's stalls of 83 s in `head-of-line` and 34 s in `peak` are longer than those of earlier seeds, which were at most 28 and 5 s. They were not traced, and no older policy was run on that seed.

The crowds of docs/policy.md were run again too. Five cases held as often as before or more often. The case with faults [crashed](bugs/simulated-nodes-share-a-hint.md), and held on 19 of 20 once that was fixed. The case of 4 slots [got worse](open-scheduling.md#a-crowd-on-four-slots).

`experiments/cuts/cut.toml` gave these short steps. Reports now cover a longer time after a fault, so they cannot be compared with [the earlier ones](cuts.md).

| Seed | 6601 | 6604 | 6605 | 6606 | 6607 | 6608 |
|---|---|---|---|---|---|---|
| Dropped caches | 2.50 | 2.82 | 2.40 | 2.94 | 2.27 | 2.82 |
| The split | 2.70 | 3.29 | 2.78 | 3.54 | 2.60 | 3.57 |

The GPU curves, the curve of `peak` and the mechanisms' table were not run again.

## On commit `982a41e`

The command and the VMs are as in the next section, and the seeds were fresh. All were valid, with no wrong answer or violation. The rows are in `benchmarks/results/headline-0.3.0.jsonl`.

| Run | Seed | Result | Overhead p99, ms | Beside it |
|---|---|---|---|---|
| `peak`, 40,000 | 8834; 15429 | 1.02 / 1.97; 1.03 / 1.97 | 20; 27 | |
| `peak`, 45,000 | 8834; 15429; 116 | 1.15 / 2.93; 1.13 / 2.72; 1.13 / 2.60 | 50; 23; 34 | |
| sglang at 31,000; at 40,000 with a cap of 7,100 | 8834 | 1.04 / 3.04; 3.55 / 2.93 | 11 | each other |
| `saturated`, speed 2, 1,400 s, no drain | 8834 | short p99 2.63, and 3.00 warm | 62 | |
| `head-of-line`, scale 0.04 | 8834 | **1.26** / 1.84 | 26 | the next two |
| `stock` through the gateway, scale 0.02 | 8834 | **2.16 / 4.88** | 700 | |
| `stock` through sglang, scale 0.02 | 8834 | 8.37 / 164 | 11 | |
| release 0.2.0, on a slower VM: `head-of-line`; the gateway | 8834 | 1.27 / 2.62; 3.15 / 10.8 | 89; 978 | each other |

- The two misses looked like regressions, so I ran 0.2.0 on that seed. It misses too: the seed is harder, and seed 101 alone had flattered both rows. One step through the gateway
  had 164 s of overhead (227 s on 0.2.0), which [a later run](bugs/a-wait-at-the-door-shown-as-a-stall.md) traced to a wait at the door.
- The peer's cap was tuned on other seeds, and not again for this one.
- The baseline's run on seed 8834 did not start, because its environment lacked `grpcio`. Its figure is still that of seed 101.
- Restate's comparison and the controllers' cost were run on a VM about half as fast as before. There 0.2.0's local decisions took 137 to 318 µs at p99, against 169 to 317 now, in one run each.
  Its run stopped at 300,000 pending futures, on an assertion of the benchmark.

## On commit `98a9629`

    stoker bench SCENARIO --scale 0.1 --speed 3 --seed N --set run.drain_s=1200 [--set load.sessions=N] --out DIR

Real processes, etcd 3.5.16, 8-core VMs. All valid, with no wrong answer or violation. The rows are in `benchmarks/results/headline.jsonl`.
No more VMs could be had, so there are fewer runs than planned, and some shared a VM. Seeds 101 to 103 had been played at 46,000 in the quick
model, and 101 once on real processes (`c976cab`: 1.04 / 2.86); tuning was on seeds 1 and 3.

| Run | Seed | Result | Short p99 | Turns an hour | Overhead p99, ms | Beside it |
|---|---|---|---|---|---|---|
| `peak`, 40,000 | 101 | 1.024 / 1.87 | 1.78 | 73,760 | 21 | a peer's run |
| | 102 | 1.031 / 2.12 | 2.03 | 73,820 | 36 | |
| the tag `baseline`, drain 1,100 | 101 | 1.042 / 2.40 | 2.25 | 73,480 | 97 | |
| `peak`, 45,000 | 102 | 1.059 / 2.79 | 2.46 | 83,180 | 16 | |
| `peak`, 46,000 | 101 | 1.083 / 2.89 | 2.54 | 84,280 | 21 | two peers' runs, early in the warm-up |
| | 102 | 1.186 / **3.25** | 2.84 | 83,780 | 46 | |
| | 103 | 1.173 / 2.93 | 2.56 | 84,340 | 15 | |
| `head-of-line`, scale 0.04, drain 1,100 | 101 | 1.084 / 1.66 | 1.62 | 45,800 | 18 | the two `stock` runs |
| `saturated`, speed 2, 1,400 s, no drain | 101 | short p99_warm 3.03 | 2.69 | 82,800 | 75 | `trace` |
| `trace`, drain 1,100, 146 unfinished | 101 | 2.78 / 2.03 | 2.01 | 79,600 | 45 | `saturated` |
| `stock` through the gateway, scale 0.02 | 101 | 1.097 / 2.60 | 2.15 | 59,200 | 190 | |
| `stock` through sglang, scale 0.02 | 101 | 1.136 / 4.14 | 3.43 | 58,600 | 8 | |
| sglang, `peak` at 30,000 | 101, 102 | 1.03 / 2.40, 1.03 / 2.53 | | | 17 | two peers' runs |
| at 31,000 | 101, 102 | 1.03 / 2.58, 1.03 / 2.82 | | | 12 | the same |
| at 32,000 | 102 | 1.04 / 3.17 | | | 8 | `peak` at 40,000 |
| at 40,000, cap 7,100 | 101 | 3.30 / 2.93 | | 58,680 | 11 | two peers' runs |

- Seed 102 failed at 46,000 on the slowest VM, and passed at 45,000 on the fastest, which I chose for it. So 45,000 is inferred, and not shown on three seeds.
- Against `baseline` the gain at this scale is in short steps and overhead. Its slowdown was near 1 already.
- The rise from 44,000 is not shown to be the policy's. In the model at scale 0.1, the old and new policies were alike at 46,000 before the
  mirror's fix (2.87 and 3.11 against 2.91 and 3.03). But real hosts now have the gate that the model always had ([crowds.md](crowds.md)), and cost less.
- Five peer runs on one VM overloaded it, and are left out: 4.69 and 4.80 at 31,000, and 3.80 to 3.94 / 3.11 to 3.42 under a cap of 6,800.
- `saturated` was not run at speed 1. `cache-thrash` was stopped in its warm-up, to unload its VM, and `stock` as a workflow was not run.

The ablations of this commit are in `benchmarks/results/policy-model-ablations.jsonl` and [earlier-figures.md](earlier-figures.md). **All that follows is from earlier commits.**

## On real processes

    stoker bench SCENARIO --scale 0.1 --speed 3 --seed N [--set load.sessions=N] --out DIR

Seeds 1, 2 and 3, on 8-core AMD EPYC VMs, one run to a VM except where noted. All were valid, with no wrong answer, no
violation and no repeated run. The rows are in `benchmarks/results/policy.jsonl`; peers are in [peers.md](peers.md).
At speed 3 the runtime's own 10 to 40 ms a step count three times over, which shows in every short-step figure.

| Scenario | Must show | Measured | Verdict | Commit |
|---|---|---|---|---|
| `peak`, 40,000 | 1.1 / 3 | 1.05 / 2.68, 1.03 / 2.14, 1.04 / 2.33 | Met | `8f8f256` |
| | | seed 4: 1.05 / 2.93 | Met | `ca43cb1` |
| | 3x below capped rivals | best peer 3.4; `sticky` at cap 7,000: 3.61 / 3.21 | Met: 3.2x | |
| Capacity | 42,000, and 1.4x the best peer | at 44,000: 1.05 / 2.91, 1.16 / 2.68, 1.04 / 2.62 | 42,000 met. The best peer holds 30,000 and fails 32,000, so the ratio is at least 1.375 and is 1.47 on loads that passed | `8f8f256` |
| `head-of-line` | slowdown 1.25, short p99 3 | 1.10, 2.13; 1.11, 1.78; 1.10, 1.94 | Met | `ca43cb1` |
| `cache-thrash` | hit rate 0.98, slowdown 1.1 | 0.983, 1.03; 0.984, 1.02; 0.983, 1.03 | Met | `ca43cb1` |
| `saturated` | 72,000 turns an hour | 81,500; 82,000; 83,300 | Met | `8f8f256`; seed 3 `ca43cb1` |
| | longest turn within 3x the median | 2.14, 2.63, 2.20 (the last a lower bound) | Met | |
| | short p99 3 | **3.36, 3.66, 3.03** | **Missed** | |
| `stock` | 1.2 / 3 | 1.10 / 2.33, 1.10 / 2.34, 1.10 / 2.27 | Met | `e1eb79d` |
| `trace` | better than every peer (3.29, 4.38); short p99 3 | slowdown and short p99: 2.57, 1.88; 2.68, 1.75; 3.11, 1.55 | Met at this load | `8f8f256`; seeds 2, 3 `ca43cb1` |
| `trace`, 44,000 | no collapse | seed 1, speed 4: 62, 2.64; 135,000 turns an hour (best peer 173, 58; 77,000) | Met | `ca43cb1` |

- In `saturated`, the hosts were short of CPU at speed 3 (overhead p99 of 73 to 144 ms), and the docs tool, which the
  policy does not delay, was itself at 2.7 to 3.6. The model gives 2.6. It was not run at speed 1, so the miss stands.
  Seed 1 shared its VM with `trace` seed 1, and seeds 1 and 2 shared theirs with one more run during the warm-up.
- A short `saturated` run on a shared 32-core machine (scale 0.04, speed 2.5, 300 s measured after 600 s) gave short p99
  2.67, with overhead p99 of 32 ms. It is too small and short to replace the row.
- Runs at `ca43cb1` but `cache-thrash` at its stated load had `run.drain_s` cut to 1,100 or 2,400. Unfinished turns
  count with the time that they had reached: up to 15 in `peak` and `stock`, 42 in `trace` and capped `sticky`, 100 in
  `saturated`, and 432 in `trace` at 44,000. With the full drain, up to 2 `peak` turns and 12 `trace` turns outlasted it.
- `trace` was not run at 11,000, where the peers give about 1.5, so "better at each load" is not shown there.
- `peak` at 20,000 and 30,000 (scale 0.04, speed 5) ran on a busy shared machine: 1.11 / 3.96 and 1.14 / 4.74, with
  overhead p99 of 220 and 320 ms. They show the machine, and are drawn apart in the chart.
- Later commits changed the door on small fleets, the choice of sandbox with several hosts, the worth of long prefixes,
  and the handling of a lost cache. In the model these did not move the bundled scenarios beyond noise.

| Reach for | Measured | Verdict |
|---|---|---|
| `peak` p999 within 1.2, and each kind of step within 3x | 1.04 to 1.07; worst kind 2.72, 2.45, 2.42, and 3.02 on seed 4 | Met on seeds 1 to 3 |
| Capacity 2x | about 1.4x | Missed, and out of reach (below) |
| `head-of-line` within 2x | 2.13, 1.78, 1.94. Short test runs by themselves: 9 to 16 | Two seeds of three |
| `cache-thrash` at 42,000 | seed 1: hit rate 0.977, slowdown 1.20 | Missed |
| `saturated` 80,000 | above | Met |
| `stock` at 90% of the capacity with hints | at 40,000: 1.13 / 3.26, 1.18 / 2.77, 1.11 / 2.56 | Two seeds of three |
| `trace` at half the best peer's slowdown | 0.78 to 0.94 of it | Missed |

## Agreement

| Same seed and scale | `--sim` | Real, speed 3 | Quick model |
|---|---|---|---|
| `peak`, scale 0.04, shortened | 1.015 / 1.74; 69,600 an hour | 1.044 / 2.64; 69,600 | |
| `stock`, scale 0.04, shortened | 1.080 / 1.71; 57,600 | 1.096 / 2.50; 57,100 | |
| `trace`, scale 0.1 | 2.63 / 1.41; 74,600 | 2.68 / 1.76; 74,600 | 2.59 / 1.42; 74,600 |
| `peak`, scale 0.1 | | 1.031 / 2.14; 74,200 | 1.019 / 1.92; 74,200 |
| `peak` at 44,000, scale 0.1 | | 1.160 / 2.68; 81,400 | 1.105 / 2.48; 81,500 |
| `head-of-line`, scale 0.1 | | 1.114 / 1.83; 48,000 | 1.113 / 1.74; 48,200 |

Slowdown agrees within 5%, and throughput within 1%. **Short steps miss the 10%:** real runs are 25 to 52% above `--sim`.
The simulator runs at speed 1 with about 10 ms of overhead a step; these real runs had 11 to 29 ms, tripled.

## Why capacity cannot be twice the best peer's

A turn of `peak` uses 7.5 agents x 190 s of sandbox time. The 36,000 slots therefore finish at most 25.2 turns a
second, and a session asks for one every 2,020 s. That is 51,000 sessions with every slot always busy and no burst:
1.65 times the best peer's 31,000. Memory gives way first, near 45,000 ([cache-lifetime.md](cache-lifetime.md)).

## Each mechanism taken away (simulated)

From the quick model, which drives the real policy objects and the stand-in's core, with no text, hosts or ledger.
It has [been retired](fast-simulator.md), and commit `0731c29` still has it.
Commit `8f8f256`, scale 0.04, seed 1, one run each, so differences under 0.05 in slowdown or 0.1 in short steps are
noise.

    python experiments/policy_model/run.py "peak n=46000" "peak n=46000 slicing=0"

| Without | Scenario | With it | Without it |
|---|---|---|---|
| Gate and door | `saturated` | short p99 2.6; 81,900 turns an hour | 747; 63,250 |
| | `surge` | 1.62 / 2.6 | 1.41 / 17.1 |
| | `peak`, 46,000 | 1.17 / 3.03 | 1.09 / 3.51 |
| The door alone | `saturated` | short p99 2.6; 81,900 | 2.7; 81,350, with the whole line waiting inside |
| Slicing | `peak`, 46,000 | 1.17 / 3.03 | 1.45 / 3.44 |
| | `stock`, 41,000 | 1.13 / 2.81 | 1.30 / 3.68 |
| | `trace` | 2.97 / 1.42 | 3.06 / 3.75 |
| Ranks and releases (refreshes remain) | `peak`, 46,000 | 1.17 / 3.03 | 1.40 / 3.44 |
| | `cache-thrash`, 42,000 | 1.12 / 2.38 | 1.33 / 3.36 |
| Refreshes | `stock`, 41,000 | 1.13 / 2.81 | 1.79 / 3.49 |
| Shared prefixes | `peak`, 46,000 | 1.17 / 3.03 | 1.27 / 3.27 |
| | `long-prefixes` | lanes 28% busy | 50% |
| Routing (`sticky`'s instead) | `slow-instances` | 1.02 / 1.94 | 1.94 / 2.66 |
| | `peak`, 46,000 | 1.17 / 3.03 | 1.20 / 3.25 |
| | `trace` | 2.97 / 1.42 | 2.62 / 1.42 |
| Priority | `head-of-line` | 1.14 / 1.82 | 1.49 / 1.74 |
| | `peak`, 46,000 | 1.17 / 3.03 | 1.21 / 3.31 |
| Migration | `head-of-line` | 1.14 / 1.82 | 1.15 / 2.53 |
| | `peak`, 46,000 | 1.17 / 3.03 | 1.16 / 3.25 |
| Re-warming | `cache-thrash`, 42,000 | 1.12 / 2.38 | 1.13 / 2.69 |
| | `peak`, 46,000; `stock`, 41,000 | 3.03; 2.81 | 3.02; 2.82 |
| The global controller | `saturated`, 4 hosts | slowdown 11.0; 81,900 | 20.0; 77,600 |
| | `peak`, 46,000 | 1.17 / 3.03 | 1.16 / 2.98 |

The gate buys short steps with slowdown, and it hides the loss of other mechanisms: without one of them it holds more
turns, so the loss shows as slowdown. In `trace`, slowdown p99 ranged from 2.6 to 3.0 over runs that differed in nothing
that should matter, and only slicing clearly earns anything.

Deleted for earning nothing: ranks weighted by size or by the next turn's length, pipelined slices, an unsliced last
piece, and holding agents before their first long tool.

## Scenarios of our own (simulated)

`scenarios/varied/`, in the same model and on the same defaults. They were used in tuning, so they are not a test of
unseen work.

| Scenario | `aware` | `sticky` |
|---|---|---|
| `slow-instances` | 1.02 / 1.94 | 1.95 / 9.1 |
| `misleading-names` | 1.23 / 1.62 | 1.52 / 28 |
| `mixed-kinds` | 1.21 / 1.61 | 1.78 / 4.0 |
| `long-prefixes` | 1.02 / 1.99 | 6.7 / 98 |
| `no-long-tools` | 1.17 / 1.97 | 1.20 / 2.6 |
| `surge` | 1.62 / 2.63 | 13.7 / 611 |
| `hot-tenant` (overload) | 4.1 / 2.95; 84,800 turns an hour | 23 / 1,060; 4,900 |
| `cold-start` (overload) | 7.2 / 3.35 (short p99 2.93) | 14 / 1,051; no turn ends |
| `long-lived` (overload) | 3.1 / **4.7** (short p99 3.7) | 4.2 / 660; no turn ends |
| `cold-chats` | 2.8 / **5.5** (short p99 5.2) | 5.6 / 12.6 |

The last two break the 3x on short steps. In both, one miss on a large context is enough to make a step late.

In `surge`, admitted sessions wake three times as fast for 300 s, and the median turn over the window is untouched
(1.008). Recovery from overload was not measured on real processes.
