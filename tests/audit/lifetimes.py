"""Calls that outlast the idle timeout or a tombstone. They run beside the incidents, so their waits span takeovers."""

import asyncio
import itertools
import time
from contextlib import suppress
from random import Random

from calls import Client, Dialog

QUERY_INTERVAL_S = 0.2
AUDIO_DURATION_S = 0.3
# After the last incident and the idle timeout. It exceeds the delay that the checker allows.
REAP_WAIT_TIMEOUT_S = 5
LATE_DUPLICATE_INTERVAL_S = 0.5
# A late duplicate is first sent this long before its tombstone may expire, and is retried for half of that.
LATE_DUPLICATE_MARGIN_S = 1
# With the default tombstone lifetime.
MAX_LIFETIME_CALL_COUNT = 45


class LifetimeRunner:
    def __init__(self, client: Client, random: Random) -> None:
        self._client, self._random = client, random
        self._has_ended = asyncio.Event()

    async def make_calls(self) -> None:
        """The calls that must not be reaped last until the last silent call has been."""
        tasks = self._client.tasks
        for coroutine in (self._hold_call("http", "sendonly"), self._hold_call("ng", "inactive"), self._delay_answer(),
                          self._mute_callee("http"), self._mute_callee("ng"), self._schedule_late_duplicates()):
            tasks.create_task(coroutine)
        await asyncio.gather(*(self._abandon_calls("http", service) for service in ("echo", "prompt", "bridge")),
                             self._abandon_calls("ng", "bridge"))
        self._has_ended.set()

    def _make_dialog(self, protocol: str, service: str = "bridge") -> Dialog:
        route = self._random.choice(["auto", "engine"]) if service == "bridge" else "engine"
        dialog = self._client.make_dialog(self._random, protocol, service, route=route)
        # Random duplicates of the last requests would prolong the audit.
        dialog.duplicate_fraction = 0
        return dialog

    async def _wait_until_time(self, end_time: float) -> bool:
        """Returns False as soon as the audit has ended."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._has_ended.wait(), end_time - time.time())
        return not self._has_ended.is_set()

    async def _abandon_calls(self, protocol: str, service: str) -> None:
        while not self._client.is_stopping:
            dialog = self._make_dialog(protocol, service)
            is_admitted = await dialog.start_call()
            await asyncio.sleep(self._random.uniform(AUDIO_DURATION_S, 1.5))
            if is_admitted and self._client.is_stopping:
                await dialog.end_call()
            elif is_admitted:
                dialog.abandon_call()
                await self._wait_until_reaped(dialog)

    async def _wait_until_reaped(self, dialog: Dialog) -> None:
        remaining_s = self._client.timers.idle_timeout_s + REAP_WAIT_TIMEOUT_S
        while remaining_s > 0 and await dialog.query_call():
            await asyncio.sleep(QUERY_INTERVAL_S)
            if self._client.is_stopping:
                remaining_s -= QUERY_INTERVAL_S
        await dialog.send_duplicate(dialog.changes[0], delay_s=0)
        dialog.release_call(verifies_absence=True)

    async def _hold_call(self, protocol: str, direction: str) -> None:
        dialog = self._make_dialog(protocol)
        if await dialog.start_call():
            await asyncio.sleep(AUDIO_DURATION_S)
            await dialog.set_direction(direction)
            await self._has_ended.wait()
            await dialog.set_direction("sendrecv")
            await self._finish_call(dialog)

    async def _delay_answer(self) -> None:
        dialog = self._make_dialog("ng")
        dialog.answer_event = self._has_ended
        if await dialog.start_call():
            await self._finish_call(dialog)

    async def _mute_callee(self, protocol: str) -> None:
        dialog = self._make_dialog(protocol)
        if await dialog.start_call():
            dialog.mute_leg(1)
            while await self._wait_until_time(time.time() + 1):
                await dialog.query_call()
            await self._finish_call(dialog)

    async def _finish_call(self, dialog: Dialog) -> None:
        await asyncio.sleep(AUDIO_DURATION_S)
        await dialog.query_call()
        await dialog.end_call()

    async def _schedule_late_duplicates(self) -> None:
        cases = itertools.cycle(itertools.product((True, False), ("http", "ng")))
        while await self._wait_until_time(time.time() + LATE_DUPLICATE_INTERVAL_S) and not self._client.is_stopping:
            self._client.tasks.create_task(self._repeat_setup(*next(cases)))

    async def _repeat_setup(self, deletes_call: bool, protocol: str) -> None:
        """Deletes or moves a new call. A late duplicate of its setup must undo neither."""
        dialog = self._make_dialog(protocol)
        if not await dialog.start_call("inactive"):
            return
        setup = list(dialog.changes)
        await (dialog.end_call() if deletes_call else dialog.move_call())
        expiry_time = setup[0].start_time + self._client.timers.tombstone_lifetime_s
        if await self._wait_until_time(expiry_time - LATE_DUPLICATE_MARGIN_S):
            for exchange in setup:
                await dialog.send_late_duplicate(exchange, retry_deadline=expiry_time - LATE_DUPLICATE_MARGIN_S / 2)
            await dialog.query_call()
        if not deletes_call:
            await dialog.end_call()
