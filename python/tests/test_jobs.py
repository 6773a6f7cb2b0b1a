"""Stages, mappings, waiting, and how a job fails."""

import datetime
import os
import pickle
import random
import time
from pathlib import Path

import pytest

import regrow


def texts(cluster, prefix):
    return [bytes(cluster.read(path)).decode() for path, _ in cluster.ls(prefix)]


@regrow.recipe
def label(outputs, *, task, tasks):
    for at, output in enumerate(outputs):
        output.write_text(f"{task}/{tasks}.{at} ")


@regrow.recipe
def join(inputs: list[Path], outputs: list[Path]) -> None:
    outputs[0].write_text("".join(path.read_text() for path in inputs))


@regrow.recipe
def show(outputs, **params):
    outputs[0].write_text(repr(params))


@regrow.recipe
def spin(outputs):
    while True:
        os.stat("/tmp")


@pytest.mark.parametrize(
    ("mapping", "tasks", "expected"),
    [
        (regrow.one_to_one, None, ["0/2.0 0/2.1 ", "1/2.0 1/2.1 "]),
        (regrow.shuffle, None, ["0/2.0 1/2.0 ", "0/2.1 1/2.1 "]),
        (regrow.gather, None, ["0/2.0 0/2.1 1/2.0 1/2.1 "]),
        (regrow.broadcast, 2, ["0/2.0 0/2.1 1/2.0 1/2.1 "] * 2),
    ],
)
def test_each_mapping_gives_a_task_its_share(cluster, bucket, mapping, tasks, expected):
    first = label.stage(tasks=2, outputs=2)
    job = regrow.submit(join.stage(mapping(first), tasks=tasks, output=f"/{bucket}/out")).wait()
    assert (job.state, job.tasks_saved) == ("succeeded", 2 + len(expected))
    assert texts(cluster, f"/{bucket}/out/") == expected


def test_each_input_is_a_list_and_a_name_means_that_file_or_folder(cluster, bucket):
    @regrow.recipe
    def sizes(folder, file, listed, outputs):
        outputs[0].write_text(" ".join(str(len(it)) for it in (folder, file, listed)))

    for key in ["d/1", "d/2", "d-old/1", "f", "f2"]:
        cluster.put(f"/{bucket}/{key}", b"")
    inputs = map(regrow.gather, [f"/{bucket}/d", f"/{bucket}/f", cluster.ls(f"/{bucket}/")])
    cluster.submit(sizes.stage(*inputs, output=[f"/{bucket}/out"])).wait()
    assert texts(cluster, f"/{bucket}/out") == ["2 1 5"]


def test_a_stage_with_no_inputs_may_still_take_the_empty_list(cluster, bucket):
    regrow.submit(join.stage(output=f"/{bucket}/out")).wait()
    assert texts(cluster, f"/{bucket}/out") == [""]


def test_params_arrive_unchanged_and_small_ones_need_no_new_recipe(cluster, bucket):
    values = ["{in} {out0} -- \\{ \n\0é", "", "--", 1.5, float("inf"), None, [1, "{task}"], b"{in}"]
    values += [{"a": {1}}, datetime.date(2027, 1, 4), "python3", "large" * 100_000]
    stages = [
        show.stage(params={"x": value}, output=[f"/{bucket}/{at:02}"])
        for at, value in enumerate(values)
    ]
    regrow.submit(*stages).wait()
    assert texts(cluster, f"/{bucket}/") == [repr({"x": value}) for value in values]
    *small, large = [cluster.lineage(path)[0].recipe for path, _ in cluster.ls(f"/{bucket}/")]
    assert len(set(small)) == 1 and large not in small


def test_a_job_reads_a_stage_of_another_without_running_it_again(cluster, bucket):
    first = label.stage(tasks=2, output=f"/{bucket}/first")
    job = regrow.submit(first)
    second = regrow.submit(join.stage(regrow.gather(job[first]), output=f"/{bucket}/second"))
    assert pickle.loads(pickle.dumps(second)).wait().tasks == 1
    assert texts(cluster, f"/{bucket}/second") == ["0/2.0 1/2.0 "]


def test_a_chain_regrows_after_all_workers_are_killed():
    with regrow.local_cluster(workers=2, coordinators=1, slots=1) as cluster:
        stage = label.stage(tasks=2)
        for _ in range(5):
            stage = join.stage(regrow.one_to_one(stage))
        regrow.submit(join.stage(regrow.gather(stage), output=["/b/out"])).wait()
        cluster.kill("worker-0", "worker-1")
        cluster.heal()
        assert texts(cluster, "/b/") == ["0/2.0 1/2.0 "]
        assert cluster.status().totals["tasks_rebuilt"] == 13 or cluster.stat("/b/out").durable


def divide(by):
    return 1 / by


def test_a_failed_task_raises_with_the_users_files_lines_and_prints(cluster, bucket):
    @regrow.recipe
    def fragile(inputs, outputs, task):
        print("about to divide")
        outputs[0].write_text(str(divide(task - 1)))

    last = fragile.stage(regrow.one_to_one(label.stage(tasks=2)), output=f"/{bucket}")
    with pytest.raises(regrow.TaskFailed) as failed:
        regrow.submit(last).wait()
    message = str(pickle.loads(pickle.dumps(failed.value)))
    line = divide.__code__.co_firstlineno + 1
    assert f'File "{__file__}", line {line}, in divide\n    return 1 / by\n' in message
    assert "in fragile\n    outputs[0].write_text(str(divide(task - 1)))" in message
    assert "about to divide" in message and "/program" not in message
    assert message.endswith("ZeroDivisionError: division by zero")


def test_a_missing_package_says_where_it_was_looked_for(cluster):
    @regrow.recipe
    def needy(outputs):
        import not_installed_anywhere  # noqa: F401

    with pytest.raises(regrow.TaskFailed, match="(?s)not_installed_anywhere.*on every worker"):
        regrow.submit(needy.stage()).wait()


@pytest.mark.parametrize("source", [random.random, time.time])
def test_a_function_that_is_not_deterministic_is_refused_unless_it_says_so(cluster, bucket, source):
    def noisy(outputs):
        outputs[0].write_text(str(source()))

    with pytest.raises(regrow.RecipeRefused, match="no_lineage=True"):
        regrow.submit(regrow.recipe(noisy).stage(output=[f"/{bucket}/out"])).wait()
    regrow.submit(regrow.recipe(no_lineage=True)(noisy).stage(output=[f"/{bucket}/out"])).wait()
    assert cluster.stat(f"/{bucket}/out").durable


def test_the_order_of_a_set_is_no_reason_for_refusal(cluster, bucket):
    words = regrow.recipe(lambda outputs: outputs[0].write_text("".join(set("abcdefghijklmnop"))))
    regrow.submit(words.stage(output=f"/{bucket}")).wait()


def test_a_wait_can_time_out_and_a_job_can_be_cancelled_or_limited(cluster):
    job = regrow.submit(spin.stage())
    with pytest.raises(regrow.TryAgain, match="It goes on"):
        job.wait(timeout=0.2)
    assert cluster.job(job.id).cancel().state == "cancelled"
    with pytest.raises(regrow.JobCancelled):
        job.wait()
    with pytest.raises(regrow.TaskFailed, match="time"):
        regrow.submit(spin.stage(timeout=0.5)).wait()


def test_the_progress_bar_counts_tasks(cluster, bucket, capsys):
    regrow.submit(label.stage(tasks=5, output=f"/{bucket}"), name="nightly").wait(progress=True)
    last = capsys.readouterr().err.split("\r")[-1]
    assert "nightly: 100%" in last and "5/5" in last


def test_mistakes_are_caught_before_anything_is_submitted(cluster):
    with pytest.raises(TypeError, match="one_to_one"):
        join.stage("/raw/")
    with pytest.raises(TypeError, match="2 inputs"):
        join.stage(regrow.gather("/a/"), regrow.gather("/b/"))
    with pytest.raises(TypeError, match="day"):
        join.stage(regrow.gather("/a/"), params={"day": 1})
    with pytest.raises(regrow.Invalid, match="has no client"):
        regrow.recipe(lambda outputs: cluster.status()).stage()
    with pytest.raises(regrow.Invalid, match="the param `x`"):
        show.stage(params={"x": (it for it in "ab")})
    with pytest.raises(regrow.Invalid, match="no-slash"):
        regrow.submit(show.stage(output="no-slash"))


def test_a_recipe_can_still_be_called(tmp_path):
    label([tmp_path / "out"], task=3, tasks=4)
    assert (tmp_path / "out").read_text() == "3/4.0 " and label.__name__ == "label"
