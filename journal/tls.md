# TLS on every port

**Problem.** Four protocols cross the network: gRPC, our data frames, S3, and each node's HTTP. One setting has to cover them
all, a port that is added later must not be able to forget it, and the plain path must keep `sendfile`.

## One stream under all of them

tonic, hyper and reqwest each have a way to turn TLS on, with three kinds of configuration and of error. We put one
`Stream` under tonic, hyper and the data protocol instead: a TCP socket, or rustls over one. It gives out its socket only
if it is plain, so `sendfile` cannot go around the encryption; with TLS the worker reads 64 KiB at a time and writes that.
The client of durable storage stays reqwest, which has to trust the system's authorities for an outside endpoint. The test
does not list the ports. It reads them from `/proc`, so the HTTP ports and the gateway came under it without a change.

rustls may keep the end of a write until it is flushed, where a socket never does. So every frame and piece is flushed.

Not tried: the kernel's TLS, which would keep `sendfile` but needs a module that a user without root cannot load. Not
done: certificates for callers. Tokens already say who they are, and browsers and S3 clients would each need one.

## A mismatch says what to do

Left alone, a plain caller of a TLS port sees only a broken connection, which looks like a dead node and is retried for a
minute. So the port peeks at the first byte. If that is no handshake, it refuses in the caller's own protocol: a gRPC status,
an error frame or a 400. The node never sees that connection.

A refused certificate is an error that retrying will not mend, but one coordinator's expired certificate must not stop a
client that has two good ones. So the client gives up only after as many mismatches in a row as it knows coordinators.
Against a cluster without TLS, that took 0.05 s. A handshake that merely breaks off stays retryable: a killed node does that.

## The slow part was not the handshake

`regrow ls` took 51 ms with TLS and 17 without, and 31 ms of the difference was user time. That is far more than a handshake.
aws-lc, rustls's provider, seeds its random numbers from CPU jitter, once in each process. Built to seed from the kernel
(`.cargo/config.toml`), the command takes 19 ms. Each figure is from three runs of 20 commands, in turn.

## What it costs

All on loopback, on 32 cores that other work kept at a load average of 80 to 130. So only large differences mean anything.

`bench io --no-alluxio --clients 1,4 --rounds 5 --files 4 --hot-workers 2`, with and without `--tls`, in turn. Remote reads in
GB/s, and in brackets as a share of plain TCP with no store in the same run:

| | 1 client | 4 clients |
|---|---|---|
| before this change (`d48df29`) | 1.01 (0.59), 2.97 (1.02), 1.53 (1.44) | 2.63 (0.67), 5.78 (0.69), 1.66 (0.84) |
| after, plain | 3.16 (1.17), 2.83 (1.06), 0.63 (0.66) | 3.93 (0.72), 5.18 (0.71), 2.62 (0.82) |
| after, TLS | 1.03 (0.32), 0.91 (0.31), 0.74 (0.42) | 1.74 (0.32), 1.16 (0.38), 1.85 (0.20) |

The plain path, with its new checksums, shows no change through this noise. TLS is a third to a half as fast. rustls reads 4 KiB
for each system call, so a buffer of 64 KiB sits under it. That is from reading its code: we did not measure without.

`bench pipelines --seed 7 --slots 8 --jobs 3 --only regrow`, three pairs in turn: 14.0, 14.3 and 14.5 s plain, and 16.5, 14.8
and 14.8 s with TLS, with no wrong output. That is 2 to 4% in two pairs and 18% in one. It is so little because only 2.8 of the
15.2 GiB that the job writes leave their worker. The full benchmark, on a quiet machine, has not been run with TLS.

An idle worker's RSS is 15.5 MiB with TLS, against 13.4 without.

## Who verified the certificates

In the tests: OpenSSL with `-x509_strict` on every port, Python's `ssl` with `VERIFY_X509_STRICT`, and boto3. By hand: curl, and
Chromium, which showed the dashboard once `ca.pem` was in its store and not before.
